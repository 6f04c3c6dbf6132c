//! Changing the cluster: the operator's commands on nodes and drives, and the nodes' weights.

pub(crate) mod balancing;
pub(crate) mod cluster;
pub(crate) mod drives;
