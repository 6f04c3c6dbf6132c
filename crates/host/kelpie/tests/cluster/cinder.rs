//! The driver for Cinder, against real nodes. Its tests are Python's, and need no Cinder.

use std::process::Command;

use crate::guests::host::Host;
use crate::harness::*;

const PACKAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../integrations/cinder");
/// Debian's, whose files are few and all in one place.
const PYTHON: &str = "/usr/bin/python3";

#[test]
fn volumes_outlast_lost_answers_renames_and_dead_hosts() {
    let cluster = Cluster::start(5);
    let said = cluster.shell(&format!(
        "KELPIE_API={} KELPIE_SECRET_FILE=secret PID_OF_N4={} PYTHONPATH='{PACKAGE}' \
         {PYTHON} -B '{PACKAGE}/tests/test_volumes.py' Disks",
        cluster.flag(0, "api"),
        cluster.pid(4)
    ));
    said.says("Ran 9 tests");
}

#[test]
fn a_volume_is_attached_as_a_device() {
    let list = "import _ssl, os; print(os.path.dirname(os.__file__), _ssl.__file__)";
    let listed = String::from_utf8(Command::new(PYTHON).args(["-c", list]).output().unwrap().stdout).unwrap();
    let (library, tls_module) = listed.trim().split_once(' ').unwrap();
    let package = std::fs::canonicalize(PACKAGE).unwrap().display().to_string();
    // The module is given as a program too, so that the guest gets the libraries that it needs.
    let host = Host::boot_with(&format!("{PYTHON} {tls_module}"), &format!("{library} {package}"));
    let tests = format!("/host{package}/tests/test_volumes.py");
    let said = host.run(&format!("KELPIE=kelpie PYTHONPATH=/host{package} {PYTHON} -B {tests} Devices 2>&1"));
    assert!(said.contains("Ran 3 tests"), "{said}");
}
