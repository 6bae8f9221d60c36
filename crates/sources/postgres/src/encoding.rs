//! Reads the catalog of a database that is not UTF-8, where any user can choose a name that Postgres cannot give as such.
//!
//! One such name would fail a whole description, so its bytes are replaced.

use postgres_protocol::escape::escape_literal;

use crate::net::{Connection, Row};
use crate::{Error, Result};

#[derive(Clone, Copy)]
pub(crate) enum Encoding {
    Convertible,
    /// `SQL_ASCII`, whose text is any bytes.
    Raw,
    /// Some characters may have no equal in Unicode. The session's `bucketsync.gaps` lists those that are known.
    WithGaps,
}

const KIND: &str = "
    SELECT getdatabaseencoding() = 'SQL_ASCII',
           EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE')),
           pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1, set_config('bucketsync.gaps', '', false)";
const HIGH_BYTES: &str = r"SELECT set_byte('\x00', 0, byte) FROM generate_series(128, 255) byte";

/// SQL that adds to the session's gaps those of some characters, which a query gives as `bytea`.
fn find_gaps(characters: &str) -> String {
    let block = format!(
        "DECLARE gaps bytea := decode(current_setting('bucketsync.gaps'), 'hex'); tried_character bytea; BEGIN
            FOR tried_character IN {characters} LOOP
                BEGIN PERFORM convert(tried_character, getdatabaseencoding(), 'UTF8');
                EXCEPTION WHEN untranslatable_character THEN gaps := gaps || tried_character; END;
            END LOOP;
            PERFORM set_config('bucketsync.gaps', encode(gaps, 'hex'), false);
        END"
    );
    format!("DO {}", escape_literal(&block))
}

/// The same for the characters in a query's rows. An encoding with several bytes a character has too many to try all.
pub(crate) fn find_gaps_in(sql: &str) -> String {
    find_gaps(&format!(
        "SELECT DISTINCT convert_to(letter, getdatabaseencoding())
         FROM ({sql}) result, unnest(string_to_array(to_json(result)::text, NULL)) letter WHERE octet_length(letter) > 1"
    ))
}

impl Encoding {
    pub async fn of(connection: &mut Connection) -> Result<Self> {
        if connection.is_utf8 {
            return Ok(Self::Convertible);
        }
        let rows = connection.query(KIND).await?;
        let is = |column| Ok::<_, Error>(Row::first(&rows)?.get::<char>(column)? == 't');
        Ok(match (is(0)?, is(1)?, is(2)?) {
            (true, ..) => Self::Raw,
            (_, true, true) => connection.query(&find_gaps(HIGH_BYTES)).await.map(|_| Self::WithGaps)?,
            (_, true, false) => Self::WithGaps,
            _ => Self::Convertible,
        })
    }

    /// SQL for a text that Postgres can send, and that [`Self::decode`] reads.
    pub fn encode(self, text: &str) -> String {
        match self {
            Self::Convertible => text.to_owned(),
            Self::Raw => format!("encode(convert_to({text}, 'SQL_ASCII'), 'hex')"),
            Self::WithGaps => format!(
                "translate({text}, convert_from(decode(current_setting('bucketsync.gaps'), 'hex'), getdatabaseencoding()),
                           repeat('?', 128))"
            ),
        }
    }

    pub fn decode(self, sent: String) -> Result<String> {
        let Self::Raw = self else { return Ok(sent) };
        let bytes = hex::decode(sent).map_err(|why| Error::protocol(why.to_string()))?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }
}
