//! The gRPC server: which call goes where, and one change to a volume at a time.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use kelpie_client::Client;
use prost::Message;
use tokio::net::UnixListener;
use tonic::Status;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic_prost::ProstCodec;
use tower::service_fn;
use tracing::{debug, info, warn};

use crate::controller::Controller;
use crate::node::Node;
use crate::spec::{self, *};
use crate::{Prefix, Result};

pub const DRIVER_NAME: &str = "csi.kelpie";
/// No request of the specification's comes near it.
const REQUEST_SIZE_MAX: usize = 1 << 20;
/// Of changes. Each may hold a connection to the node, or a thread.
const CALLS_MAX: usize = 256;

enum Half {
    Controller(Controller),
    Node(Node),
}

/// One half of the driver. Each has a token of its own, and so a process.
pub struct Plugin {
    half: Half,
    /// The volumes and snapshots that a call is changing.
    busy: Mutex<BTreeSet<String>>,
}

type Call = http::Request<Body>;
type Answer = http::Response<Body>;

/// Returns only if it fails.
pub async fn serve(
    plugin: Plugin,
    listener: UnixListener,
) -> std::result::Result<(), tonic::transport::Error> {
    let plugin = Arc::new(plugin);
    let service = service_fn(move |call: Call| {
        let plugin = plugin.clone();
        // A task of its own. If the caller gives up, the volume stays busy until `mkfs` or the like has really ended.
        let answering = tokio::spawn(async move { plugin.answer(call).await });
        async {
            Ok::<_, Infallible>(
                answering.await.unwrap_or_else(|cause| Status::internal(cause.to_string()).into_http()),
            )
        }
    });
    let incoming =
        futures::stream::poll_fn(move |cx| listener.poll_accept(cx).map(|it| Some(it.map(|it| it.0))));
    tonic::transport::Server::builder().serve_with_incoming(service, incoming).await
}

fn capabilities(numbers: &[i32]) -> Capabilities {
    let capability =
        |&number| Capability { service_or_rpc: Some(CapabilityType { number }), volume_expansion: None };
    Capabilities { capabilities: numbers.iter().map(capability).collect() }
}

impl Plugin {
    pub fn controller(client: Client, prefix: Prefix, trash_seconds: Option<u32>) -> Self {
        Self { half: Half::Controller(Controller { client, prefix, trash_seconds }), busy: Mutex::default() }
    }

    /// `directory` is this host's own, and outlasts the driver.
    pub fn node(client: Client, directory: std::path::PathBuf) -> Self {
        Self { half: Half::Node(Node { client, directory }), busy: Mutex::default() }
    }

    async fn answer(&self, call: Call) -> Answer {
        let path = call.uri().path().to_owned();
        match (path.strip_prefix("/csi.v1.").and_then(|it| it.split_once('/')), &self.half) {
            (Some(("Identity", method)), _) => self.identity(method, call).await,
            (Some(("Controller", method)), Half::Controller(controller)) => {
                Box::pin(self.to_controller(controller, method, call)).await
            }
            (Some(("Node", method)), Half::Node(node)) => Box::pin(self.to_node(node, method, call)).await,
            _ => unimplemented_call(),
        }
    }

    async fn identity(&self, method: &str, call: Call) -> Answer {
        match method {
            "GetPluginInfo" => {
                let vendor_version = env!("CARGO_PKG_VERSION").into();
                fixed(call, GetPluginInfoResponse { name: DRIVER_NAME.into(), vendor_version }).await
            }
            // The specification has every process of a driver give the same.
            "GetPluginCapabilities" => {
                let mut all = capabilities(&[plugin::CONTROLLER_SERVICE]);
                let online = Some(CapabilityType { number: plugin::ONLINE_EXPANSION });
                all.capabilities.push(Capability { service_or_rpc: None, volume_expansion: online });
                fixed(call, all).await
            }
            "Probe" => {
                let (Half::Controller(Controller { client, .. }) | Half::Node(Node { client, .. })) =
                    &self.half;
                let about =
                    client.about().await.inspect_err(|cause| warn!(%cause, "the node doesn't answer"));
                fixed(call, ProbeResponse { ready: Some(about.is_ok_and(|about| about.joined)) }).await
            }
            _ => unimplemented_call(),
        }
    }

    async fn to_controller(&self, to: &Controller, method: &str, call: Call) -> Answer {
        use spec::controller::*;
        match method {
            "ControllerGetCapabilities" => {
                let volumes = [
                    CREATE_DELETE_VOLUME,
                    PUBLISH_UNPUBLISH_VOLUME,
                    LIST_VOLUMES,
                    CLONE_VOLUME,
                    EXPAND_VOLUME,
                ];
                let others = [GET_CAPACITY, CREATE_DELETE_SNAPSHOT, LIST_SNAPSHOTS];
                fixed(call, capabilities(&[&volumes[..], &others].concat())).await
            }
            "CreateVolume" => {
                self.change(call, |it: &CreateVolumeRequest| &it.name, |it| to.create_volume(it)).await
            }
            "DeleteVolume" => self.change(call, |it: &Named| &it.id, |it| to.delete_volume(it)).await,
            "ControllerPublishVolume" => {
                self.change(call, |it: &ControllerPublishVolumeRequest| &it.volume_id, |it| to.publish(it))
                    .await
            }
            "ControllerUnpublishVolume" => {
                self.change(
                    call,
                    |it: &ControllerUnpublishVolumeRequest| &it.volume_id,
                    |it| to.unpublish(it),
                )
                .await
            }
            "ControllerExpandVolume" => {
                self.change(call, |it: &ControllerExpandVolumeRequest| &it.volume_id, |it| to.expand(it))
                    .await
            }
            "CreateSnapshot" => {
                self.change(call, |it: &CreateSnapshotRequest| &it.name, |it| to.create_snapshot(it)).await
            }
            "DeleteSnapshot" => self.change(call, |it: &Named| &it.id, |it| to.delete_snapshot(it)).await,
            "ValidateVolumeCapabilities" => unary(call, |it| to.validate(it)).await,
            "ListVolumes" => unary(call, |it| to.list_volumes(it)).await,
            "ListSnapshots" => unary(call, |it| to.list_snapshots(it)).await,
            "GetCapacity" => unary(call, |it| to.capacity(it)).await,
            _ => unimplemented_call(),
        }
    }

    async fn to_node(&self, to: &Node, method: &str, call: Call) -> Answer {
        use spec::node::*;
        match method {
            "NodeGetCapabilities" => {
                fixed(call, capabilities(&[STAGE_UNSTAGE_VOLUME, GET_VOLUME_STATS, EXPAND_VOLUME])).await
            }
            "NodeStageVolume" => {
                self.change(call, |it: &NodeStageVolumeRequest| &it.volume_id, |it| to.stage(it)).await
            }
            "NodeUnstageVolume" => {
                self.change(call, |it: &VolumeAtPath| &it.volume_id, |it| to.unstage(it)).await
            }
            "NodePublishVolume" => {
                self.change(call, |it: &NodePublishVolumeRequest| &it.volume_id, |it| to.publish(it)).await
            }
            "NodeUnpublishVolume" => {
                self.change(call, |it: &VolumeAtPath| &it.volume_id, |it| to.unpublish(it)).await
            }
            "NodeExpandVolume" => {
                self.change(call, |it: &NodeExpandVolumeRequest| &it.volume_id, |it| to.expand(it)).await
            }
            "NodeGetVolumeStats" => unary(call, |it| to.statistics(it)).await,
            "NodeGetInfo" => unary(call, |it| to.info(it)).await,
            _ => unimplemented_call(),
        }
    }

    /// `subject` says what the request changes. Another change to that is refused meanwhile.
    async fn change<Q, A, F>(
        &self,
        call: Call,
        subject: fn(&Q) -> &String,
        handler: impl Fn(Q) -> F + Sync,
    ) -> Answer
    where
        Q: Message + Default + 'static,
        A: Message + 'static,
        F: Future<Output = Result<A>> + Send,
    {
        let (method, handler) = (&call.uri().path().to_owned(), &handler);
        let busy = || self.busy.lock().expect("a panic aborts");
        let alone = |request: Q| async move {
            let subject = subject(&request).clone();
            let is_admitted = {
                let mut busy = busy();
                busy.len() < CALLS_MAX && busy.insert(subject.clone())
            };
            if !is_admitted {
                return Err(Status::aborted(
                    "an earlier call for that has yet to end, or there are too many; repeat this",
                ));
            }
            let outcome = Box::pin(handler(request)).await;
            busy().remove(&subject);
            match &outcome {
                Ok(_) => info!(method, subject = ?subject, "done"),
                Err(status) => {
                    warn!(method, subject = ?subject, code = ?status.code(), why = ?status.message(), "failed")
                }
            }
            outcome
        };
        unary(call, alone).await
    }
}

async fn unary<Q, A, F>(call: Call, handler: impl Fn(Q) -> F + Sync) -> Answer
where
    Q: Message + Default + 'static,
    A: Message + 'static,
    F: Future<Output = Result<A>> + Send,
{
    debug!(method = call.uri().path(), "called");
    let handler = &handler;
    let service = service_fn(|request: tonic::Request<Q>| async move {
        Box::pin(handler(request.into_inner())).await.map(tonic::Response::new)
    });
    Grpc::new(ProstCodec::default()).max_decoding_message_size(REQUEST_SIZE_MAX).unary(service, call).await
}

async fn fixed<A: Message + Clone + 'static>(call: Call, answer: A) -> Answer {
    unary(call, |_: Empty| std::future::ready(Ok(answer.clone()))).await
}

fn unimplemented_call() -> Answer {
    Status::unimplemented("this half of the driver has no such call").into_http()
}
