//! Joins this module's parts to a node.

use std::sync::Arc;

use axum::Router;
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::net::TcpListener;

use super::{agreement, answers, history, ports, routes};
use crate::node::{Admin, Node, Question};

pub struct AdminService;

impl Admin for AdminService {
    fn routes(&self, node: Arc<Node>) -> Router {
        routes::routes(node)
    }

    fn answer<'a>(&self, node: &'a Arc<Node>, question: Question) -> BoxFuture<'a, Bytes> {
        Box::pin(answers::answer(node, question))
    }

    fn run<'a>(&self, node: &'a Arc<Node>, listener: Option<TcpListener>) -> BoxFuture<'a, ()> {
        Box::pin(async {
            tokio::join!(
                history::record_history(node),
                agreement::hand_over_if_misconfigured(node),
                ports::serve_admin(node, listener),
                ports::serve_metrics(node),
            );
        })
    }
}
