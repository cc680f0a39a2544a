//! The latency and the errors of clients' calls, by method.

use std::time::Instant;

use mesa_api::RpcError;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

type Labels<V, const N: usize> = [(&'static str, V); N];

/// Clones share their values. A method has samples from its first response on.
#[derive(Clone, Debug)]
pub struct MethodMetrics {
    /// The seconds from the start of a call until its response is encoded.
    pub durations: Family<Labels<&'static str, 1>, Histogram>,
    /// The responses that are errors.
    pub errors: Family<Labels<String, 2>, Counter>,
}

impl Default for MethodMetrics {
    fn default() -> Self {
        let build_histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(0.000_25, 2.0, 15));
        let errors = Family::<Labels<String, 2>, Counter>::default();
        // A family without a sample would not be exported.
        drop(errors.get_or_create(&[("method", "unknown".into()), ("error", "method_not_found".into())]));
        Self { durations: Family::new_with_constructor(build_histogram), errors }
    }
}

/// A call's method and start.
#[derive(Clone, Copy)]
pub(crate) struct CallTimer {
    method: &'static str,
    start_time: Instant,
}

impl CallTimer {
    /// Any `method` that the API lacks counts as `unknown`, so that clients cannot add series.
    pub fn start(method: &str) -> Self {
        let method = mesa_api::methods::iter_method_names().find(|name| *name == method).unwrap_or("unknown");
        Self { method, start_time: Instant::now() }
    }

    pub fn record_response(self, metrics: &MethodMetrics, error: Option<&RpcError>) {
        metrics
            .durations
            .get_or_create(&[("method", self.method)])
            .observe(self.start_time.elapsed().as_secs_f64());
        if let Some(error) = error {
            let name = serde_json::json!(error.get_name()).as_str().unwrap_or_default().to_owned();
            metrics.errors.get_or_create(&[("method", self.method.into()), ("error", name)]).inc();
        }
    }
}
