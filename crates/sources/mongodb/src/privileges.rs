//! What the login may do.

use bucketsync_source_api::Result;
use mongodb::bson::doc;
use serde::Deserialize;

use crate::client::{Client, malformed};

#[derive(Deserialize)]
pub struct Privileges {
    /// Empty without a login. A server that then answers at all lets anyone do anything.
    #[serde(rename = "authenticatedUsers")]
    pub users: Vec<User>,
    #[serde(rename = "authenticatedUserPrivileges", default)]
    granted: Vec<Privilege>,
}

#[derive(Deserialize)]
pub struct User {
    pub user: String,
    pub db: String,
}

#[derive(Deserialize)]
struct Privilege {
    resource: Resource,
    actions: Vec<String>,
}

/// An empty name stands for any.
#[derive(Deserialize)]
struct Resource {
    db: Option<String>,
    collection: Option<String>,
    #[serde(rename = "anyResource", default)]
    is_any: bool,
}

impl Privileges {
    pub async fn of(client: &Client) -> Result<Self> {
        let reply = client.run("admin", doc! {"connectionStatus": 1, "showPrivileges": true}).await?;
        let info = reply.get_document("authInfo").map_err(malformed)?;
        mongodb::bson::deserialize_from_slice(info.as_bytes()).map_err(malformed)
    }

    /// Those of `actions` that are not granted. An empty name asks about every database, or every collection.
    pub fn missing<'a>(&self, database: &str, collection: &str, actions: &[&'a str]) -> Vec<&'a str> {
        let fits =
            |pattern: &Option<String>, name| pattern.as_ref().is_some_and(|it| it.is_empty() || it == name);
        let allows = |Privilege { resource, actions }: &Privilege, action: &str| {
            (resource.is_any || fits(&resource.db, database) && fits(&resource.collection, collection))
                && actions.iter().any(|it| it == action || it == "anyAction")
        };
        let is_granted = |action| self.users.is_empty() || self.granted.iter().any(|it| allows(it, action));
        actions.iter().copied().filter(|action| !is_granted(action)).collect()
    }
}
