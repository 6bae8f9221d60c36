//! Answers the server's request for credentials, if the options allow the method that it asks for.

use bytes::{Buf, Bytes};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::message::frontend;

use super::scram::Scram;
use super::{Connection, Frame, server_error};
use crate::{AuthMethod, ConnectOptions, Error, Result};

const OK: u32 = 0;
const CLEARTEXT: u32 = 3;
const MD5: u32 = 5;
const GSS: u32 = 7;
const SSPI: u32 = 9;
const SASL: u32 = 10;
const SASL_CONTINUE: u32 = 11;
const SASL_FINAL: u32 = 12;

pub(super) async fn authenticate(connection: &mut Connection, options: &ConnectOptions) -> Result<()> {
    let (request, mut challenge) = next_request(connection).await?;
    let method = method(request, &challenge)?;
    if !options.auth_methods.contains(&method) {
        let name = method.name();
        return Err(Error::Config(format!(
            "Postgres asks for login method {name}, which require_auth rules out"
        )));
    }
    let binding = options.require_channel_binding.then(|| {
        let is_offered = method == AuthMethod::Scram && offers(&challenge, Scram::BOUND);
        connection.socket.channel_binding().filter(|_| is_offered).ok_or_else(|| {
            Error::Config("channel_binding=require needs a login by scram-sha-256 over TLS".into())
        })
    });
    let binding = binding.transpose()?;
    let password = || match &options.password {
        Some(password) => Ok(password.0.as_str()),
        None => Err(Error::Config("Postgres asks for a password, and none is set".into())),
    };
    match method {
        AuthMethod::None => return Ok(()),
        AuthMethod::Password => {
            let password = password()?;
            connection.send(|out| frontend::password_message(password.as_bytes(), out)).await?;
        }
        AuthMethod::Md5 => {
            let salt = challenge.try_get_u32()?.to_be_bytes();
            let hash = md5_hash(options.user.as_bytes(), password()?.as_bytes(), salt);
            connection.send(|out| frontend::password_message(hash.as_bytes(), out)).await?;
        }
        AuthMethod::Scram => {
            let scram = Scram::new(password()?, binding);
            let first = scram.first_message();
            connection
                .send(|out| frontend::sasl_initial_response(scram.mechanism(), first.as_bytes(), out))
                .await?;
            let (proof, server) = scram.answer(&expect(connection, SASL_CONTINUE).await?).await?;
            connection.send(|out| frontend::sasl_response(proof.as_bytes(), out)).await?;
            server.verify(&expect(connection, SASL_FINAL).await?)?;
        }
    }
    expect(connection, OK).await.map(drop)
}

fn method(request: u32, challenge: &[u8]) -> Result<AuthMethod> {
    let unsupported = match request {
        OK => return Ok(AuthMethod::None),
        CLEARTEXT => return Ok(AuthMethod::Password),
        MD5 => return Ok(AuthMethod::Md5),
        SASL if offers(challenge, Scram::UNBOUND) => return Ok(AuthMethod::Scram),
        SASL if offers(challenge, "OAUTHBEARER") => "oauth",
        GSS => "gss",
        SSPI => "sspi",
        _ => "an unknown method",
    };
    Err(Error::Config(format!(
        "Postgres asks for a login by {unsupported}, which is not supported; give this role scram-sha-256 or cert in \
         pg_hba.conf"
    )))
}

fn offers(mechanisms: &[u8], wanted: &str) -> bool {
    mechanisms.split(|&byte| byte == 0).any(|mechanism| mechanism == wanted.as_bytes())
}

async fn expect(connection: &mut Connection, wanted: u32) -> Result<Bytes> {
    match next_request(connection).await? {
        (request, body) if request == wanted => Ok(body),
        _ => Err(Error::protocol("a step of the login is missing")),
    }
}

async fn next_request(connection: &mut Connection) -> Result<(u32, Bytes)> {
    loop {
        let Frame { tag, mut body } = connection.frame().await?;
        match tag {
            Frame::AUTHENTICATION => return Ok((body.try_get_u32()?, body)),
            Frame::ERROR => return Err(server_error(&body)),
            Frame::NOTICE => {}
            _ => return Err(Error::protocol("no authentication request")),
        }
    }
}
