//! A client's connection, from the bottom up: the `port` accepts a `socket`, `tls` secures it, `http` reads its requests, and
//! `routes` answers them. A stream then takes the socket over as a `link`.

pub mod http;
pub mod link;
pub mod negotiate;
pub mod port;
pub mod request;
pub mod routes;
pub mod socket;
pub mod surrogates;
pub mod tls;
pub mod write_batch;
