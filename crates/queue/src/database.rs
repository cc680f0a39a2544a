//! Runs the statements of `queue.sql` on SQLite or PostgreSQL.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use sqlx::any::{AnyArguments, AnyRow};
use sqlx::{AnyConnection, Arguments, AssertSqlSafe, Connection, FromRow};
use tokio::sync::Mutex;

use crate::QueueError;

const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);
/// The primary result code of a statement that found SQLite's lock taken.
const SQLITE_BUSY: u32 = 5;

pub(crate) enum Parameter {
    Text(String),
    Integer(i64),
}

/// A statement of `queue.sql` with its parameters.
pub(crate) struct Statement {
    name: &'static str,
    parameters: Vec<Parameter>,
    expected_row_count: Option<u64>,
}

impl Statement {
    pub(crate) fn new<const N: usize>(name: &'static str, parameters: [Parameter; N]) -> Self {
        Self { name, parameters: parameters.into(), expected_row_count: None }
    }

    /// Makes [`Database::commit_statements`] roll back unless this statement changes `row_count` rows.
    pub(crate) fn expect_rows(self, row_count: usize) -> Self {
        Self { expected_row_count: Some(row_count as u64), ..self }
    }
}

fn build_arguments(parameters: &[Parameter]) -> sqlx::Result<AnyArguments> {
    let mut arguments = AnyArguments::default();
    for parameter in parameters {
        match parameter {
            Parameter::Text(text) => arguments.add(text.clone()),
            Parameter::Integer(integer) => arguments.add(*integer),
        }
        .map_err(sqlx::Error::Encode)?;
    }
    Ok(arguments)
}

/// One connection, which is opened again after any failure.
pub(crate) struct Database {
    url: String,
    is_sqlite: bool,
    session_settings: Vec<Arc<str>>,
    statements: HashMap<&'static str, Arc<str>>,
    connection: Mutex<Option<AnyConnection>>,
}

impl Database {
    /// PostgreSQL ends a transaction whose client is idle for `lock_timeout`, which frees a paused worker's locks.
    pub(crate) fn new(location: &str, lock_timeout: Duration) -> Result<Self, QueueError> {
        sqlx::any::install_default_drivers();
        let scheme = location.split_once("://").map(|(scheme, _)| scheme);
        let (url, settings, [serial, rows, in_list, begin, lock_schema]) = match scheme {
            None => {
                let path = std::path::absolute(location).map_err(QueueError::from_store)?;
                let path = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
                (
                    format!("sqlite:{path}?mode=rwc"),
                    // SQLite's own retry delay grows to 100 ms, so `execute_sql` retries instead.
                    "PRAGMA busy_timeout = 1; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; \
                     PRAGMA fullfsync = ON; PRAGMA cache_size = -65536"
                        .to_owned(),
                    [
                        "INTEGER PRIMARY KEY",
                        "json_each($1)",
                        "IN (SELECT value FROM json_each($1))",
                        "BEGIN IMMEDIATE",
                        "SELECT 1",
                    ],
                )
            }
            Some("postgres" | "postgresql") => (
                location.to_owned(),
                // A plan that was cached while a table was small would scan it when it is large.
                format!(
                    "SET synchronous_commit = on; SET default_transaction_isolation = 'read committed'; \
                     SET plan_cache_mode = force_custom_plan; SET idle_in_transaction_session_timeout = {}",
                    lock_timeout.as_millis()
                ),
                [
                    "BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY",
                    "json_array_elements($1::text::json)",
                    "= ANY (ARRAY(SELECT json_array_elements_text($1::text::json)))",
                    "BEGIN",
                    "SELECT 1 FROM pg_advisory_xact_lock(hashtext('mesa_queue'))",
                ],
            ),
            Some(scheme) => {
                return Err(QueueError::InvalidInput(format!(
                    "store has the scheme {scheme:?}, expected a postgres:// URL or the path of an SQLite file"
                )));
            }
        };
        let sections = include_str!("queue.sql").split("-- name: ").skip(1);
        let statements = sections
            .map(|section| section.split_once('\n').expect("a statement follows each name"))
            .chain([("begin", begin), ("commit", "COMMIT"), ("rollback", "ROLLBACK")])
            .chain([("lock_schema", lock_schema)])
            .map(|(name, sql)| {
                let sql = sql.replace("{serial}", serial).replace("{rows}", rows);
                (name, sql.replace("{in_list}", in_list).trim().into())
            });
        Ok(Self {
            url,
            is_sqlite: scheme.is_none(),
            session_settings: settings.split("; ").map(Arc::from).collect(),
            statements: statements.collect(),
            connection: None.into(),
        })
    }

    fn is_busy(&self, error: &sqlx::Error) -> bool {
        let code = error.as_database_error().and_then(|error| error.code()?.parse::<u32>().ok());
        self.is_sqlite && code.is_some_and(|code| code & 0xff == SQLITE_BUSY)
    }

    async fn execute_sql(
        &self,
        connection: &mut AnyConnection,
        sql: &Arc<str>,
        parameters: &[Parameter],
    ) -> sqlx::Result<u64> {
        loop {
            let query = sqlx::query_with(AssertSqlSafe(sql.clone()), build_arguments(parameters)?);
            match query.execute(&mut *connection).await {
                Err(error) if self.is_busy(&error) => {}
                result => return Ok(result?.rows_affected()),
            }
        }
    }

    /// An `operation` that fails or is cancelled drops the connection, which rolls its transaction back.
    async fn run_operation<'a, T>(
        &'a self,
        operation: impl FnOnce(AnyConnection) -> BoxFuture<'a, sqlx::Result<(AnyConnection, T)>>,
    ) -> Result<T, QueueError> {
        let mut idle_connection = self.connection.lock().await;
        let previous = idle_connection.take();
        let attempt = async {
            let Some(connection) = previous else {
                let mut connection = AnyConnection::connect(&self.url).await?;
                for setting in &self.session_settings {
                    self.execute_sql(&mut connection, setting, &[]).await?;
                }
                return operation(connection).await;
            };
            operation(connection).await
        };
        let (connection, value) = tokio::time::timeout(OPERATION_TIMEOUT, attempt)
            .await
            .map_err(|_| {
                QueueError::Store(format!("it was locked or unresponsive for {OPERATION_TIMEOUT:?}"))
            })?
            .map_err(QueueError::from_store)?;
        *idle_connection = Some(connection);
        Ok(value)
    }

    pub(crate) async fn fetch_rows<T: for<'r> FromRow<'r, AnyRow> + Send + Unpin + 'static>(
        &self,
        statement: Statement,
    ) -> Result<Vec<T>, QueueError> {
        self.run_operation(|mut connection| {
            Box::pin(async move {
                loop {
                    let sql = AssertSqlSafe(self.statements[statement.name].clone());
                    let query = sqlx::query_as_with(sql, build_arguments(&statement.parameters)?);
                    match query.fetch_all(&mut connection).await {
                        Err(error) if self.is_busy(&error) => {}
                        rows => return Ok((connection, rows?)),
                    }
                }
            })
        })
        .await
    }

    /// Commits `statement`, and returns the number of changed rows.
    pub(crate) async fn execute_statement(&self, statement: Statement) -> Result<u64, QueueError> {
        self.run_operation(|mut connection| {
            Box::pin(async move {
                let sql = &self.statements[statement.name];
                let row_count = self.execute_sql(&mut connection, sql, &statement.parameters).await?;
                Ok((connection, row_count))
            })
        })
        .await
    }

    /// Commits all `statements`, or returns false and commits none if a row count is unexpected.
    pub(crate) async fn commit_statements(&self, statements: Vec<Statement>) -> Result<bool, QueueError> {
        self.run_operation(|mut connection| {
            Box::pin(async move {
                self.execute_sql(&mut connection, &self.statements["begin"], &[]).await?;
                for Statement { name, parameters, expected_row_count } in statements {
                    let row_count =
                        self.execute_sql(&mut connection, &self.statements[name], &parameters).await?;
                    if expected_row_count.is_some_and(|expected| expected != row_count) {
                        self.execute_sql(&mut connection, &self.statements["rollback"], &[]).await?;
                        return Ok((connection, false));
                    }
                }
                self.execute_sql(&mut connection, &self.statements["commit"], &[]).await?;
                Ok((connection, true))
            })
        })
        .await
    }
}
