//! A machine's run directory, which a reboot erases.

use kelpie_env::{MARKER_SIZE_MAX, Marker, RunDir};

use crate::Process;

struct MarkerFile {
    owner: Process,
    name: String,
}

impl RunDir for Process {
    fn marker(&self, name: &str) -> Box<dyn Marker> {
        Box::new(MarkerFile { owner: self.clone(), name: name.into() })
    }
}

impl Marker for MarkerFile {
    fn load(&self) -> Option<Vec<u8>> {
        self.owner.0.host.markers.borrow().get(&self.name).cloned()
    }

    fn store(&self, bytes: &[u8]) {
        assert!(bytes.len() <= MARKER_SIZE_MAX, "a marker of {} bytes is too long", bytes.len());
        if self.owner.is_alive() {
            self.owner.0.host.markers.borrow_mut().insert(self.name.clone(), bytes.into());
        }
    }
}
