//! A guest moves to a mirror of its disk when its cluster is gone.

use super::vm::Vm;
use super::{FrontEnd, GATEWAY, files, plan};

#[test]
fn a_guest_finds_its_files_on_a_mirror_that_was_made_while_it_ran() {
    let ((first, _first_sockets), (second, _second_sockets)) = (plan(&[]), plan(&[]));
    let (first, second) = (first.launch(), second.launch());
    let mirror = format!(
        "mirror vm --to {} --to-token-file {}",
        second.flag(0, "api"),
        second.path("secret").display()
    );
    files::create_disk(&first);
    let vm = Vm::boot(&FrontEnd::Nbd.attach(&first, GATEWAY, ""));
    files::start_load(&vm);
    first.run(&mirror);
    files::await_progress(&vm);
    let synced = files::synced(&vm);
    first.run(&mirror);
    drop((vm, first));

    files::assert_sound(&second, "vm", &synced);
    second.run("disk promote vm");
    let vm = Vm::boot(&FrontEnd::Nbd.attach(&second, GATEWAY, ""));
    let found = vm.run("mount -t ext4 /dev/vda /mnt && cd /mnt && touch new && sync && md5sum [abc][0-9]*");
    assert!(synced.lines().all(|line| found.contains(line)), "{synced}\n{found}");
}
