//! What it takes to implement [`Source`] directly, for a source whose stream does not say where its DDL is. Any other needs
//! only a [`Connector`](bucketsync_source_api::Connector).

pub use crate::driver::record::{has_moved_to, is_given_up};
pub use crate::driver::{Approach, Following, Monitor, Resumed, Resumption, Session, Source, Start};
pub use crate::identity::{
    Database, LastChange, PlacedWrite, Settings, SlotOrigin, SourceFacts, SourcePoint, Timeline,
};
pub use crate::index::record::{DefinitionId, RowRecord};
pub use crate::pipeline::{
    CatalogMessage, Declared, Known, Reading, SchemaTracker, review, stored_table, track_vanished,
};
pub use crate::reconcile::{Copies, watch_transient_objects};
pub use crate::recorder::assume_loss;
pub use crate::rows::layout::Layout;
pub use crate::rows::outputs::Target;
pub use crate::rows::prepare::RowMessage;
pub use crate::rows::rules::{Rules, Usage};
pub use crate::schema::tables::Tables;
pub use crate::schema::{Excluded, Judge, SchemaState, SeenRenames, SourceSchema, TransientHold};
pub use crate::shared_status::{Retention, SharedStatus};
pub use crate::source::{SilentHosts, SourceClient, SourceConnection};
pub use crate::stop::{Result, Stop};
pub use crate::table::{
    Changeover, CopyReason, Description, Evolution, Lineage, NewLabels, OwnForm, PresumedKey, Readers,
    Rename, SyncedTable,
};
pub use crate::writer::SourceWriter;
