//! Live figures, redrawn in place on a terminal and printed now and then elsewhere.

use std::time::{Duration, Instant};

use bucketsync_fleet::{Fleet, Writer};
use bucketsync_testkit::{Cluster, Node};
use futures::future::join_all;
use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressDrawTarget, ProgressStyle};

const PRINT_INTERVAL: Duration = Duration::from_secs(5);

pub struct Dashboard {
    display: ProgressBar,
    /// When the last refresh was, and how many changes had been written.
    previous: (Instant, u64),
    next_print: Instant,
}

impl Dashboard {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{msg}").expect("the template is valid");
        let display = ProgressBar::no_length().with_style(style);
        Self { display, previous: (Instant::now(), 0), next_print: Instant::now() }
    }

    /// Prints a line that stays above the figures.
    pub fn note(&self, line: &str) {
        self.display.suspend(|| println!("{line}"));
    }

    pub async fn refresh(&mut self, cluster: &Cluster, fleet: &Fleet, writer: &Writer) {
        let lines = vec![self.describe_writes(writer), describe_fleet(fleet)];
        self.show(lines, cluster).await;
    }

    /// These lines, and one for each node.
    pub async fn show(&mut self, mut lines: Vec<String>, cluster: &Cluster) {
        lines.extend(join_all(cluster.nodes().iter().map(describe_node)).await);
        let text = lines.join("\n");
        if !self.display.is_hidden() {
            self.display.set_message(text);
        } else if Instant::now() >= self.next_print {
            self.next_print += PRINT_INTERVAL;
            println!("{text}\n");
        }
    }

    fn describe_writes(&mut self, writer: &Writer) -> String {
        let changes = writer.changes();
        let (then, before) = std::mem::replace(&mut self.previous, (Instant::now(), changes));
        let rate = (changes - before) as f64 / then.elapsed().as_secs_f64();
        format!("Postgres  {} changes, {}/s", HumanCount(changes), HumanCount(rate as u64))
    }
}

impl Drop for Dashboard {
    fn drop(&mut self) {
        // Leaves the last figures on the screen. One more redraw would be misplaced by the echo of Ctrl-C.
        self.display.set_draw_target(ProgressDrawTarget::hidden());
    }
}

fn describe_fleet(fleet: &Fleet) -> String {
    let tally = fleet.tally();
    let [p50, p99] = [0.5, 0.99].map(|quantile| {
        tally.from_commit.quantile(quantile).map_or("-".to_owned(), |wait| format!("{} ms", wait.as_millis()))
    });
    format!(
        "Tablets   {} of {} online, {} downloaded; commit to tablet p50 {p50}, p99 {p99}\n\
         Verified  {} checkpoints, {} wrong answers",
        fleet.connected(),
        fleet.size(),
        DecimalBytes(tally.wire_bytes),
        HumanCount(tally.counters.checkpoints),
        tally.wrong.count,
    )
}

async fn describe_node(node: &Node) -> String {
    let Ok(status) = node.status().await else { return format!("Node {}    not answering", node.index()) };
    let figure = |name: &str| status["figures"][name].as_u64().unwrap_or_default();
    format!(
        "Node {}    {:<11} {:>4} tablets   {:>9} live   {:>9} on disk   {:>9} compacted away",
        node.index(),
        status["cluster"]["role"].as_str().unwrap_or_default().replace('_', " "),
        figure("tablets"),
        DecimalBytes(figure("live_bytes")).to_string(),
        DecimalBytes(figure("store_bytes")).to_string(),
        DecimalBytes(figure("compaction_reclaimed_bytes")).to_string(),
    )
}
