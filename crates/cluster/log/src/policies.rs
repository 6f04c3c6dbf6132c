//! How each kind of call to a keeper is made. Those that wait for a sync go through [`Logs::call_synced`](crate::Logs).

use std::time::Duration;

use kelpie_peers::{Once, Reliable, WhileAlive, policy};

use crate::PATIENCE;
use crate::messages::*;
use crate::takeover::RECALL_PATIENCE;
use crate::writer::CONFIRM_TIMEOUT;

policy!(Ask, Dismiss, ReadMark => Once(PATIENCE));
policy!(AskRoom => Reliable(PATIENCE));
policy!(Confirm => Once(CONFIRM_TIMEOUT));
policy!(ReadBody => Once(Duration::from_secs(5)));
policy!(ListRecords => WhileAlive { timeout: RECALL_PATIENCE, silence: PATIENCE });
