//! A CSI client, which is `curl`, so that it runs in a guest too.

use kelpie_csi::spec::{AccessMode, Empty, MountVolume, SINGLE_NODE_WRITER, VolumeCapability};
use prost::Message;

use super::until;

pub const INVALID_ARGUMENT: u32 = 3;
pub const NOT_FOUND: u32 = 5;
pub const ALREADY_EXISTS: u32 = 6;
pub const FAILED_PRECONDITION: u32 = 9;
pub const ABORTED: u32 = 10;
pub const OUT_OF_RANGE: u32 = 11;
pub const UNAVAILABLE: u32 = 14;

pub fn capability(is_block: bool) -> Option<VolumeCapability> {
    let (block, mount) = (is_block.then_some(Empty {}), (!is_block).then(MountVolume::default));
    Some(VolumeCapability { block, mount, access_mode: Some(AccessMode { mode: SINGLE_NODE_WRITER }) })
}

pub struct Csi<'a> {
    /// Runs a line, and gives its output.
    pub shell: &'a dyn Fn(&str) -> String,
    pub socket: &'a str,
    /// `Controller` or `Node`.
    pub service: &'a str,
}

impl Csi<'_> {
    /// A shell's line, which prints the reply's headers and then its bytes.
    pub fn line(&self, method: &str, request: &impl Message) -> String {
        let body = request.encode_to_vec();
        let frame = [&[0][..], &(body.len() as u32).to_be_bytes(), &body].concat();
        let (escaped, Self { socket, service, .. }) =
            (String::from_iter(frame.iter().map(|it| format!("\\{it:03o}"))), self);
        format!(
            "rm -f reply; touch reply; printf '{escaped}' | curl -s --http2-prior-knowledge --unix-socket {socket} -D - -o reply \
             -H 'content-type: application/grpc' -H 'te: trailers' --data-binary @- http://localhost/csi.v1.{service}/{method}; \
             echo body:; od -An -v -tu1 reply"
        )
    }

    /// An error has gRPC's code, and the message. A plugin that doesn't answer is unavailable.
    pub fn attempt<A: Message + Default>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> Result<A, (u32, String)> {
        let output = (self.shell)(&self.line(method, request));
        let (headers, body) = output.rsplit_once("body:").unwrap();
        let header = |name| headers.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        match header("grpc-status:").map_or(UNAVAILABLE, |code| code.parse().unwrap()) {
            0 => Ok(A::decode(
                &Vec::from_iter(body.split_whitespace().map(|it| it.parse::<u8>().unwrap()))[5..],
            )
            .unwrap()),
            code => Err((code, header("grpc-message:").unwrap_or_default().replace("%20", " "))),
        }
    }

    /// Repeats the call until it has a definite answer, as a platform does.
    #[track_caller]
    fn settle<A: Message + Default + std::fmt::Debug>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> Result<A, (u32, String)> {
        until(method, || self.attempt(method, request), |it| !matches!(it, Err((UNAVAILABLE | ABORTED, _))))
    }

    #[track_caller]
    pub fn ask<A: Message + Default + std::fmt::Debug>(&self, method: &str, request: &impl Message) -> A {
        self.settle(method, request).expect(method)
    }

    /// Twice, since every call may be repeated.
    #[track_caller]
    pub fn call<A: Message + Default + PartialEq + std::fmt::Debug>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> A {
        let first = self.ask(method, request);
        assert_eq!(first, self.ask::<A>(method, request), "a repeat of {method}");
        first
    }

    #[track_caller]
    pub fn tell(&self, method: &str, request: &impl Message) {
        self.call::<Empty>(method, request);
    }

    #[track_caller]
    pub fn assert_fails(&self, method: &str, request: &impl Message, code: u32) {
        let outcome = self.settle::<Empty>(method, request);
        assert!(
            outcome.as_ref().is_err_and(|it| it.0 == code),
            "{method} gave {outcome:?}, and not code {code}"
        );
    }
}

pub mod requests {
    use kelpie_csi::spec::*;

    pub fn volume(name: &str, size: usize, source: Option<VolumeContentSource>) -> CreateVolumeRequest {
        CreateVolumeRequest {
            name: name.into(),
            capacity_range: Some(CapacityRange { required_bytes: size as i64, limit_bytes: 0 }),
            volume_capabilities: Vec::from_iter(super::capability(false)),
            parameters: [("outage".into(), "wait".into())].into(),
            volume_content_source: source,
            ..Default::default()
        }
    }

    pub fn named(id: &str) -> Named {
        Named { id: id.into() }
    }

    pub fn from_snapshot(id: &str) -> Option<VolumeContentSource> {
        Some(VolumeContentSource { snapshot: Some(named(id)), volume: None })
    }

    pub fn from_volume(id: &str) -> Option<VolumeContentSource> {
        Some(VolumeContentSource { snapshot: None, volume: Some(named(id)) })
    }

    pub fn snapshot(volume: &str, name: &str) -> CreateSnapshotRequest {
        CreateSnapshotRequest { source_volume_id: volume.into(), name: name.into(), ..Default::default() }
    }

    pub fn publish(volume: &str, node: &str) -> ControllerPublishVolumeRequest {
        let volume_capability = super::capability(false);
        ControllerPublishVolumeRequest {
            volume_id: volume.into(),
            node_id: node.into(),
            volume_capability,
            readonly: false,
        }
    }

    pub fn unpublish(volume: &str, node: &str) -> ControllerUnpublishVolumeRequest {
        ControllerUnpublishVolumeRequest { volume_id: volume.into(), node_id: node.into(), reason: 0 }
    }

    pub fn growth(volume: &str, size: usize) -> ControllerExpandVolumeRequest {
        let capacity_range = Some(CapacityRange { required_bytes: size as i64, limit_bytes: 0 });
        ControllerExpandVolumeRequest { volume_id: volume.into(), capacity_range }
    }
}

impl Csi<'_> {
    /// Gives its id.
    #[track_caller]
    pub fn create(&self, request: &kelpie_csi::spec::CreateVolumeRequest) -> String {
        self.call::<kelpie_csi::spec::VolumeEntry>("CreateVolume", request).volume.unwrap().volume_id
    }

    #[track_caller]
    pub fn snapshot(&self, volume: &str, name: &str) -> String {
        let taken =
            self.call::<kelpie_csi::spec::SnapshotEntry>("CreateSnapshot", &requests::snapshot(volume, name));
        taken.snapshot.unwrap().snapshot_id
    }
}
