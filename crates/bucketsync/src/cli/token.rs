//! `bucketsync token`.

use std::time::Duration;

use anyhow::Result;
use bucketsync_rules::JsonObject;
use bucketsync_server::development_token;
use clap::Args;

use super::{ConfigFile, json_object, output};
use crate::node::settings;

#[derive(Args)]
pub struct Token {
    /// The token's `sub`
    user: String,
    /// Other claims
    #[arg(long, value_name = "JSON", value_parser = json_object)]
    claims: Option<JsonObject>,
    /// At most 24h
    #[arg(long, value_name = "DURATION", default_value = "12h", value_parser = humantime::parse_duration)]
    expires_in: Duration,
    #[command(flatten)]
    config: ConfigFile,
}

impl Token {
    pub fn run(self) -> Result<()> {
        let auth = settings::auth(&self.config.load()?.config);
        output::print(development_token(&auth, &self.user, self.expires_in, self.claims.unwrap_or_default())?)
    }
}
