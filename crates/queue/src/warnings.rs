//! Observes PostgreSQL's warnings. A commit whose wait for the synchronous standby is cancelled succeeds with only a
//! warning, and the driver reports those only as `tracing` events.

use std::sync::LazyLock;

use tracing::instrument::WithSubscriber;
use tracing::level_filters::{LevelFilter, STATIC_MAX_LEVEL};
use tracing::span::{Attributes, Id, Record};
use tracing::{Dispatch, Event, Level, Metadata, Subscriber};

const _: () = assert!(
    !matches!(STATIC_MAX_LEVEL, LevelFilter::OFF | LevelFilter::ERROR),
    "mesa-queue needs the warnings of `tracing`, so remove its features that disable them"
);

tokio::task_local! {
    static WARNING: std::cell::Cell<Option<String>>;
}

/// With a single dispatcher, `tracing` asks only the current thread's about a new callsite, and caches a refusal for all.
static DISPATCHERS: LazyLock<[Dispatch; 2]> =
    LazyLock::new(|| [(); 2].map(|()| Dispatch::new(WarningSubscriber)));

struct WarningSubscriber;

impl Subscriber for WarningSubscriber {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.target() == "sqlx::postgres::notice" && *metadata.level() <= Level::WARN
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::WARN)
    }

    fn event(&self, event: &Event<'_>) {
        event.record(&mut |_: &tracing::field::Field, value: &dyn std::fmt::Debug| {
            WARNING.with(|warning| warning.set(Some(format!("{value:?}"))));
        });
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}

/// Runs `commit`, and fails if the server has warned meanwhile.
pub(crate) async fn commit_durably<T>(commit: impl Future<Output = sqlx::Result<T>>) -> sqlx::Result<T> {
    let check_commit = async {
        let value = commit.with_subscriber(DISPATCHERS[0].clone()).await?;
        WARNING.with(std::cell::Cell::take).map_or(Ok(value), |warning| {
            Err(std::io::Error::other(format!("a commit may not be durable: {warning}")).into())
        })
    };
    WARNING.scope(None.into(), check_commit).await
}
