//! Failures as gRPC's codes. `NOT_FOUND` is only ever the cluster's definite word, and never an error or a timeout.

use std::fmt::Display;

use kelpie_client::{ClientError, Fault};
use kelpie_node_api::Refusal;
use tonic::{Code, Status};

use crate::Result;

/// A platform takes `UNAVAILABLE` and `ABORTED` to mean that the call may have taken effect, and repeats it.
pub fn from_client(error: ClientError) -> Status {
    let code = match &error {
        ClientError::Fault(Fault::Refused(refusal)) => match refusal {
            Refusal::NoSuchDisk | Refusal::NoSuchSnapshot | Refusal::NoSuchNode => Code::NotFound,
            // A repeat finds that a volume in the trash has gone.
            Refusal::NameTaken | Refusal::Superseded | Refusal::InTrash => Code::Aborted,
            Refusal::BadSize { .. } | Refusal::WouldShrink { .. } => Code::OutOfRange,
            Refusal::TooManyDisks { .. }
            | Refusal::TooManyClones { .. }
            | Refusal::TooManySnapshots { .. }
            | Refusal::TooManySnapshotLabels { .. }
            | Refusal::CatalogFull
            | Refusal::NoRoom { .. }
            | Refusal::NoRoomForSnapshot => Code::ResourceExhausted,
            _ => Code::FailedPrecondition,
        },
        ClientError::Fault(Fault::Forbidden { .. }) => Code::PermissionDenied,
        ClientError::Fault(Fault::Unauthorized | Fault::Expired | Fault::Suspended) => Code::Unauthenticated,
        _ => Code::Unavailable,
    };
    Status::new(code, error.to_string())
}

/// For a step on the host.
pub fn failed<E: Display>(action: &str) -> impl FnOnce(E) -> Status {
    move |cause| Status::internal(format!("can't {action}: {cause}"))
}

pub fn required<'a>(field: &str, value: &'a str) -> Result<&'a str> {
    if value.is_empty() { Err(missing(field)) } else { Ok(value) }
}

pub fn missing(field: &str) -> Status {
    Status::invalid_argument(format!("{field} is required"))
}
