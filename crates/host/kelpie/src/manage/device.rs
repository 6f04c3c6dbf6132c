//! `kelpie disk map` and `unmap`.

use kelpie_client::Client;

use super::reserve::Outage;
use crate::error::Result;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Device {
    name: String,
    /// The node on whose host the device is [default: the one that is asked]
    #[arg(long)]
    node: Option<String>,
    /// Who the device is for; another owner's is neither given nor removed
    #[arg(long, value_name = "ID")]
    owner: Option<String>,
}

#[derive(clap::Args)]
pub struct Map {
    #[command(flatten)]
    device: Device,
    /// What becomes of a request that can't be served [default: as last given for this disk, or fail]
    #[arg(long)]
    outage: Option<Outage>,
}

impl Map {
    pub async fn run(self, client: &Client, output: Output) -> Result {
        let Self { device, outage } = self;
        let node = device.node(client).await?;
        let mapped = client.map(&device.name, &node, device.owner.as_deref(), outage.map(Into::into)).await?;
        output.deliver(&mapped, |mapped| mapped.device.clone())
    }
}

impl Device {
    pub async fn unmap(self, client: &Client, output: Output) -> Result {
        let node = self.node(client).await?;
        client.unmap(&self.name, &node, self.owner.as_deref()).await?;
        output.done(format!("{} has no device at {node}.", self.name))
    }

    async fn node(&self, client: &Client) -> Result<String> {
        match &self.node {
            Some(node) => Ok(node.clone()),
            None => Ok(client.about().await?.name),
        }
    }
}
