# The fleet at its real size

## The question

Do 600 nodes with 40,000 sparse disks of 100 GiB carry 2 million I/Os a second, through a frozen machine, a destroyed one, a rack that is cut off and a power cut, with every read verified?

One machine can't say. That rate takes about 800 cores for the nodes alone, and on 32 cores only a few of them can have guests. So no run has had every holder called by every gateway at a real rate, or 40,000 busy logs beside a fault.
Ten machines go first. They try the script, and give the CPU by which the large cluster is sized.
