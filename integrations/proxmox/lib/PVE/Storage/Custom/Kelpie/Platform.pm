package PVE::Storage::Custom::Kelpie::Platform;

# All that the plugin knows of Proxmox beyond its storage API. If any of it changes, the plugin takes fewer disks from
# other hosts, and never more.

use v5.36;

use List::Util qw(any);

use PVE::Cluster ();
use PVE::INotify ();
use PVE::RESTEnvironment ();

# How deep in the calls that lead to `path` the functions are that build a -drive option.
my $DRIVE_CALL_DEPTH = 6;

sub host () {
    return PVE::INotify::nodename();
}

# Its `type` and `node`, or nothing if no guest has that id.
sub guest ($vmid) {
    PVE::Cluster::cfs_update(1);
    return PVE::Cluster::get_vmlist()->{ids}{$vmid} // {};
}

# What this host may do if another has the guest's disk: nothing, or one of the flags of `kelpie disk attach --follow`.
sub claim ($guest) {
    return '' if !PVE::Cluster::check_cfs_quorum(1);
    if (($guest->{node} // '') eq host()) {
        # A guest runs only where its configuration is. HA moves that only after it has fenced the old host.
        my $environment = eval { PVE::RESTEnvironment->get } // {};
        return ($environment->{type} // '') eq 'ha' ? '--force' : '--take-over';
    }
    # qemu-server sets this as it starts a live migration's target. It copies no shared storage, and either stops the
    # source or stops the target before that has run. That is the word that --managed asks for.
    my $source = $ENV{PVE_MIGRATED_FROM} // '';
    return $source ne '' && ($guest->{node} // $source) eq $source ? '--managed' : '';
}

# Machine versions before 10.0 get a disk's path pasted into -drive, and the storage API has no say in its options.
sub is_building_drive_option () {
    my @callers = map { (caller $_)[3] // '' } 1 .. $DRIVE_CALL_DEPTH;
    return any { /(?:\A|::)print_(?:drive_commandline_full|ovmf_drive_commandlines)\z/ } @callers;
}

# QEMU learns a size only as it connects, and notices that its node has hung up only at its next request.
sub make_qemu_reconnect ($vmid, $socket) {
    require PVE::QemuServer::Monitor;
    my $nodes = PVE::QemuServer::Monitor::mon_cmd($vmid, 'query-named-block-nodes');
    my @own = grep { $_->{drv} eq 'nbd' && index($_->{file}, $socket) >= 0 } @$nodes;
    die "the disk has grown, but VM $vmid doesn't have it open\n" if !@own;
    PVE::QemuServer::Monitor::hmp_cmd($vmid, qq{qemu-io $_->{'node-name'} "read 0 512"}, 60) for @own;
    return;
}

1;
