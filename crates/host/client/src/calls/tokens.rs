//! The calls on tokens.

use kelpie_node_api::{TokenInfo, check_name};

use super::exchange::Patience;
use super::{Client, ClientError};
use crate::{IssuedToken, NewToken};

impl Client {
    pub async fn tokens(&self) -> Result<Vec<TokenInfo>, ClientError> {
        self.get("/v1/tokens".into()).await
    }

    pub async fn create_token(&self, wanted: &NewToken) -> Result<IssuedToken, ClientError> {
        let reply = self.order("/v1/tokens", wanted, Patience::Limited).await?;
        serde_json::from_slice(&reply).map_err(|error| ClientError::Lost { why: error.to_string() })
    }

    pub async fn confirm_token(&self, name: &str) -> Result<(), ClientError> {
        check_name(name)?;
        self.order(&format!("/v1/tokens/{name}/confirmation"), &(), Patience::Limited).await.map(drop)
    }

    pub async fn revoke_token(&self, name: &str) -> Result<(), ClientError> {
        check_name(name)?;
        self.order(&format!("/v1/tokens/{name}/revocation"), &(), Patience::Limited).await.map(drop)
    }
}
