//! Runs the statements of `queue.sql` on SQLite or PostgreSQL.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::BoxFuture;
use mesa_types::{ChainId, WalletId};
use sqlx::any::{AnyArguments, AnyRow};
use sqlx::{AnyConnection, Arguments, AssertSqlSafe, Connection, FromRow};
use tokio::sync::Mutex;

use crate::QueueError;
use crate::location::{Location, check_single_location};
use crate::terms::check_input;
use crate::warnings::commit_durably;

const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);
/// The primary result code of a statement that found SQLite's lock taken.
const SQLITE_BUSY: u32 = 5;
/// The class of PostgreSQL's errors for a value that it refuses, such as a character that its encoding lacks.
const DATA_EXCEPTION_CLASS: &str = "22";
const LIST_POSTGRES_STORES: &str = "
    SELECT quote_ident(nspname), pg_table_is_visible(pg_class.oid),
        has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(pg_class.oid, 'SELECT'),
        (SELECT source = 'client' FROM pg_settings WHERE name = 'search_path')
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relname = 'mesa_queue' AND relkind = 'r'";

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
    location: Location,
    creates_file: bool,
    /// Selects the PostgreSQL schema in which the store was found.
    schema_setting: OnceLock<Arc<str>>,
    session_settings: Vec<Arc<str>>,
    statements: HashMap<&'static str, Arc<str>>,
    connection: Mutex<Option<AnyConnection>>,
}

impl Database {
    /// PostgreSQL ends a transaction whose client is idle for `lock_timeout`, which frees a paused worker's locks.
    pub(crate) fn new(
        location: &str,
        creates_file: bool,
        lock_timeout: Duration,
    ) -> Result<Self, QueueError> {
        sqlx::any::install_default_drivers();
        let location = Location::parse(location)?;
        let (settings, [serial, rows, in_list, begin, lock_schema]) = match location {
            Location::Sqlite(_) => {
                (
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
            Location::Postgres(_) => (
                // A plan that was cached while a table was small would scan it when it is large.
                format!(
                    "SET synchronous_commit = on; SET client_min_messages = warning; \
                     SET default_transaction_isolation = 'read committed'; \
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
            location,
            creates_file,
            schema_setting: OnceLock::new(),
            session_settings: settings.split("; ").map(Arc::from).collect(),
            statements: statements.collect(),
            connection: None.into(),
        })
    }

    /// SQLite's last connection then moves the log into the file. After a failure, the next connection reads the log.
    pub(crate) async fn close(&self) {
        if let Some(connection) = self.connection.lock().await.take() {
            tokio::time::timeout(OPERATION_TIMEOUT, connection.close()).await.ok();
        }
    }

    fn is_sqlite(&self) -> bool {
        matches!(self.location, Location::Sqlite(_))
    }

    /// Returns whether the store exists, and fails if workers with this location could use different ones. On PostgreSQL
    /// it looks in `search_path`, and from then on uses only the schema in which it has found the store.
    pub(crate) async fn locate_store(&self, wallet: WalletId, chain_id: ChainId) -> Result<bool, QueueError> {
        if let Location::Sqlite(path) = &self.location {
            check_single_location(path)?;
            let query = "SELECT 1 FROM sqlite_master WHERE name = 'mesa_queue'";
            return Ok(path.exists() && !self.fetch_sql::<(i64,)>(query.into(), &[]).await?.is_empty());
        }
        let stores = self.fetch_sql::<(String, bool, bool, bool)>(LIST_POSTGRES_STORES.into(), &[]).await?;
        let owner = [Parameter::Integer(wallet.0.into()), Parameter::Text(chain_id.to_string())];
        for (schema, is_visible, is_readable, is_path_explicit) in stores {
            if is_visible {
                let setting =
                    self.schema_setting.get_or_init(|| format!("SET search_path = {schema}").into());
                self.fetch_sql::<(i64,)>(setting.clone(), &[]).await?;
            } else if is_readable && !is_path_explicit {
                let query = format!("SELECT id FROM {schema}.mesa_queue WHERE wallet = $1 AND chain_id = $2");
                check_input(self.fetch_sql::<(i64,)>(query.into(), &owner).await?.is_empty(), || {
                    format!(
                        "schema {schema} has a store of wallet {wallet} that search_path does not select; add \
                         search_path=SCHEMA to the URL of every worker, with the schema of one store"
                    )
                })?;
            }
        }
        Ok(self.schema_setting.get().is_some())
    }

    fn convert_error(&self, error: sqlx::Error) -> QueueError {
        let code = error.as_database_error().and_then(|error| error.code());
        if !self.is_sqlite() && code.is_some_and(|code| code.starts_with(DATA_EXCEPTION_CLASS)) {
            return QueueError::InvalidInput(format!("the queue's store refuses a value: {error}"));
        }
        QueueError::from_store(error)
    }

    fn is_busy(&self, error: &sqlx::Error) -> bool {
        let code = error.as_database_error().and_then(|error| error.code()?.parse::<u32>().ok());
        self.is_sqlite() && code.is_some_and(|code| code & 0xff == SQLITE_BUSY)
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

    /// Like [`Self::execute_sql`] for a statement that commits.
    async fn commit_sql(
        &self,
        connection: &mut AnyConnection,
        sql: &Arc<str>,
        parameters: &[Parameter],
    ) -> sqlx::Result<u64> {
        let commit = self.execute_sql(connection, sql, parameters);
        if self.is_sqlite() { commit.await } else { commit_durably(commit).await }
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
                let mut connection =
                    AnyConnection::connect(&self.location.format_url(self.creates_file)).await?;
                for setting in self.session_settings.iter().chain(self.schema_setting.get()) {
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
            .map_err(|error| self.convert_error(error))?;
        *idle_connection = Some(connection);
        Ok(value)
    }

    pub(crate) async fn fetch_rows<T: for<'r> FromRow<'r, AnyRow> + Send + Unpin + 'static>(
        &self,
        statement: Statement,
    ) -> Result<Vec<T>, QueueError> {
        self.fetch_sql(self.statements[statement.name].clone(), &statement.parameters).await
    }

    async fn fetch_sql<T: for<'r> FromRow<'r, AnyRow> + Send + Unpin + 'static>(
        &self,
        sql: Arc<str>,
        parameters: &[Parameter],
    ) -> Result<Vec<T>, QueueError> {
        self.run_operation(|mut connection| {
            Box::pin(async move {
                loop {
                    let query = sqlx::query_as_with(AssertSqlSafe(sql.clone()), build_arguments(parameters)?);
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
                let row_count = self.commit_sql(&mut connection, sql, &statement.parameters).await?;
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
                self.commit_sql(&mut connection, &self.statements["commit"], &[]).await?;
                Ok((connection, true))
            })
        })
        .await
    }
}
