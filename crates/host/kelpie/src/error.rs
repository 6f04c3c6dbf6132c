//! How a command fails: a sentence for the person, and an exit status for the script.

use std::fmt::Display;
use std::path::Path;

use kelpie_client::{Changes, ClientError};
use kelpie_node_api::Refusal;
use serde_json::json;

pub type Result<T = ()> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] ClientError),
    /// This step changed nothing. [`Self::after`] accounts for the earlier ones.
    #[error("{0}")]
    Failed(String),
    #[error("{0}")]
    Usage(String),
    /// Something was changed, or may have been, but the command did not finish.
    #[error("{0}")]
    Unfinished(String),
}

impl Error {
    /// What a step's failure means for the whole command. Every command's error passes through here, so none that has
    /// changed something can say that it hasn't.
    pub fn after(self, changes: &Changes) -> Self {
        if !changes.any() || self.exit_code() == 3 {
            return self;
        }
        Self::Unfinished(format!(
            "{self}\nAn earlier step had taken effect. It is safe to repeat the command."
        ))
    }

    pub fn exit_code(&self) -> u8 {
        match self {
            Self::Client(error) if error.may_have_happened() => 3,
            Self::Client(_) | Self::Failed(_) => 1,
            Self::Usage(_) => 2,
            Self::Unfinished(_) => 3,
        }
    }

    /// The line for stderr. What a node says names nothing that the command did, so it follows the `subject`.
    pub fn report(&self, subject: &str, is_json: bool) -> String {
        let message =
            if matches!(self, Self::Client(_)) { format!("{subject}: {self}") } else { self.to_string() };
        if !is_json {
            return format!("kelpie: {message}");
        }
        let error = match self {
            Self::Client(ClientError::Fault(fault) | ClientError::Unsettled(fault)) => json!(fault),
            Self::Client(ClientError::Unreachable { .. }) => json!("unreachable"),
            Self::Client(ClientError::Stranger { .. }) => json!("other_cluster"),
            Self::Client(ClientError::Lost { .. }) | Self::Unfinished(_) => json!("unknown"),
            Self::Client(_) | Self::Failed(_) => json!("failed"),
            Self::Usage(_) => json!("usage"),
        };
        json!({"error": error, "message": message, "exit_status": self.exit_code()}).to_string()
    }

    pub fn failed(why: impl Display) -> Self {
        Self::Failed(why.to_string())
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Client(refusal.into())
    }
}

/// Says what was being attempted.
pub trait Context<T>: Sized {
    fn doing(self, action: impl Display) -> Result<T>;

    fn on(self, action: &str, path: &Path) -> Result<T> {
        self.doing(format_args!("{action} {}", path.display()))
    }
}

impl<T, E: Display> Context<T> for std::result::Result<T, E> {
    fn doing(self, action: impl Display) -> Result<T> {
        self.map_err(|error| Error::Failed(format!("can't {action}: {error}")))
    }
}
