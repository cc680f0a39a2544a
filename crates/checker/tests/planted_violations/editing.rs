//! Loads a recorded history, and finds and edits its entries.

use std::path::Path;

use mesa_api::encoding::Base64;
use mesa_checker::history::{Entry, Header, Reply, read_history};
use mesa_checker::{Report, check_entries};
use serde_json::{Value, json};

/// A recording of three validators, during which the network activates rules version 2.
pub const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/history.jsonl.gz");

pub struct History {
    pub header: Header,
    pub entries: Vec<Entry>,
}

impl History {
    pub fn load() -> Self {
        Self::load_file(FIXTURE_PATH)
    }

    pub fn load_file(path: &str) -> Self {
        let (header, entries) = read_history(Path::new(path)).unwrap();
        Self { header, entries: entries.collect::<Result<_, _>>().unwrap() }
    }

    pub fn check_history(self) -> Report {
        check_entries(self.header, self.entries.into_iter().map(Ok)).unwrap()
    }

    /// Iterates over the parameters and results of the successful calls of `name`, the newest first.
    pub fn iter_results(&mut self, name: &str) -> impl Iterator<Item = (&mut Value, &mut Value)> {
        self.entries.iter_mut().rev().filter_map(move |entry| match entry {
            Entry::Call { method, params, reply: Reply::Body(body), .. } if method == name => {
                Some((params, body.get_mut("result")?))
            }
            _ => None,
        })
    }

    /// Returns the newest value of the method `name` that satisfies `condition`.
    pub fn find_value(&mut self, name: &str, condition: impl Fn(&Value) -> bool) -> &mut Value {
        self.iter_results(name)
            .map(|(_, result)| &mut result["value"])
            .find(|value| condition(value))
            .unwrap()
    }

    /// Returns the newest result of `submitAndWait` with this `status`.
    pub fn find_submission(&mut self, status: &str) -> &mut Value {
        &mut self.find_value("submitAndWait", |results| results[0]["status"] == status)[0]
    }

    /// Returns the index of the first WebSocket message whose `params` satisfy `condition`.
    pub fn find_message_index(&self, condition: impl Fn(&Value) -> bool) -> usize {
        let is_match = |entry: &Entry| matches!(entry, Entry::SocketMessage { message, .. } if condition(&message["params"]));
        self.entries.iter().position(is_match).unwrap()
    }

    pub fn find_message(&mut self, condition: impl Fn(&Value) -> bool) -> &mut Value {
        self.get_params(self.find_message_index(condition))
    }

    /// Lists the connections of the streams whose `earlyOutcomes` equals `early_outcomes`.
    pub fn list_streams(&self, early_outcomes: bool) -> Vec<u64> {
        let select_connection = |entry: &Entry| match entry {
            Entry::SocketOpened { connection, method, params, .. }
                if method == "streamTransactions" && (params["earlyOutcomes"] == true) == early_outcomes =>
            {
                Some(*connection)
            }
            _ => None,
        };
        self.entries.iter().filter_map(select_connection).collect()
    }

    /// Lists the indexes of the messages on `stream` whose `params` satisfy `condition`.
    pub fn list_message_indexes(&self, stream: u64, condition: impl Fn(&Value) -> bool) -> Vec<usize> {
        let is_match = |index: &usize| matches!(&self.entries[*index], Entry::SocketMessage { connection, message, .. } if *connection == stream && condition(&message["params"]));
        (0..self.entries.len()).filter(is_match).collect()
    }

    /// Returns the first such stream with at least `message_count` matching messages, and their indexes.
    pub fn find_stream(
        &self,
        early_outcomes: bool,
        message_count: usize,
        condition: impl Fn(&Value) -> bool,
    ) -> (u64, Vec<usize>) {
        (self.list_streams(early_outcomes).into_iter())
            .map(|stream| (stream, self.list_message_indexes(stream, &condition)))
            .find(|(_, indexes)| indexes.len() >= message_count)
            .unwrap()
    }

    pub fn get_params(&mut self, index: usize) -> &mut Value {
        let Entry::SocketMessage { message, .. } = &mut self.entries[index] else { unreachable!() };
        &mut message["params"]
    }

    /// Returns the `params` of the first notification whose `list` is not empty, on a stream with this flag.
    pub fn find_outcomes(&mut self, early_outcomes: bool, list: &str) -> &mut Value {
        let (_, indexes) = self.find_stream(early_outcomes, 1, |params| is_nonempty(&params[list]));
        self.get_params(indexes[0])
    }

    pub fn repeat_outcomes(&mut self, early_outcomes: bool) {
        let (_, indexes) = self.find_stream(early_outcomes, 1, has_codes);
        self.entries.insert(indexes[0], self.entries[indexes[0]].clone());
    }

    /// Replaces a notification of three new transactions with one notification for each group of its indexes.
    pub fn split_outcomes(&mut self, early_outcomes: bool, groups: &[&[usize]]) {
        let has_three_codes = |params: &Value| {
            params["codes"].as_array().is_some_and(|codes| codes.len() == 3)
                && params["superseded"].is_null()
                && params["expired"].is_null()
        };
        let index = self.find_stream(early_outcomes, 1, has_three_codes).1[0];
        let original = self.entries.remove(index);
        for group in groups {
            self.entries.insert(index, original.clone());
            let params = self.get_params(index);
            for list in ["sequences", "ids", "codes", "entryIndexes"] {
                params[list] = group.iter().map(|item_index| params[list][item_index].clone()).collect();
            }
        }
    }

    /// Delays the `outcomes` notifications of every stream with this flag until its last one, and reverses their order.
    pub fn reverse_outcomes(&mut self, early_outcomes: bool) {
        for stream in self.list_streams(early_outcomes) {
            let indexes = self.list_message_indexes(stream, has_codes);
            let Some((&last_index, earlier_indexes)) = indexes.split_last() else { continue };
            for &index in earlier_indexes {
                self.entries.insert(last_index + 1, self.entries[last_index].clone());
                *self.get_params(last_index + 1) = self.get_params(index).take();
            }
            earlier_indexes.iter().rev().for_each(|index| drop(self.entries.remove(*index)));
        }
    }

    /// Moves the reads without `minContextSlot` on the last stream that has an executed outcome back to the workload's
    /// first block. Unless `keeps_finalized`, it also removes that stream's `finalized` notifications.
    pub fn rewind_stream_reads(&mut self, early_outcomes: bool, keeps_finalized: bool) {
        let is_watermark = |params: &Value| params["height"].is_number() && params["codes"].is_null();
        let stream = self.list_streams(early_outcomes).into_iter().rfind(|stream| {
            !self.list_message_indexes(*stream, has_codes).is_empty()
                && !self.list_message_indexes(*stream, is_watermark).is_empty()
        });
        if !keeps_finalized {
            let indexes = self.list_message_indexes(stream.unwrap(), is_watermark);
            indexes.iter().rev().for_each(|index| drop(self.entries.remove(*index)));
        }
        let height = self.header.initial_height + 1;
        let mut context =
            self.find_message(|params| params["context"]["height"] == height)["context"].clone();
        context["commitment"] = json!("confirmed");
        for entry in &mut self.entries {
            if let Entry::Call { connection, params, reply: Reply::Body(body), .. } = entry
                && *connection == stream
                && params["minContextSlot"].is_null()
            {
                body["result"] = json!({ "context": context, "value": [0] });
            }
        }
    }

    /// Replaces the newest finalized account proof with the oldest one, and keeps its context.
    pub fn plant_stale_proof(&mut self) -> (&mut Value, &mut Value) {
        let is_finalized = |(params, _): &(&mut Value, &mut Value)| params["commitment"] == "finalized";
        let mut proofs = self.iter_results("getAccountProof").filter(is_finalized);
        let ((params, result), (old_params, old_result)) = (proofs.next().unwrap(), proofs.last().unwrap());
        (params["account"], result["value"]) = (old_params["account"].clone(), old_result["value"].clone());
        (params, result)
    }

    pub fn find_update(&mut self, update_type: &str) -> &mut Value {
        &mut self.find_message(|params| params["update"]["type"] == update_type)["update"]
    }

    /// Iterates over the reported statuses, the newest first, so the first of each transaction is the audit's last.
    pub fn iter_audit_statuses(&mut self) -> impl Iterator<Item = &mut Value> {
        self.iter_results("getTransactionStatuses")
            .flat_map(|(_, result)| result["value"].as_array_mut().unwrap())
    }

    pub fn find_audit_record(&mut self, condition: impl Fn(&Value) -> bool) -> &mut Value {
        self.iter_audit_statuses().find(|status| status["status"] == "executed" && condition(status)).unwrap()
    }

    /// Iterates over the encoded headers of `getRawBlocks`, the newest first.
    fn iter_headers(&mut self) -> impl Iterator<Item = &mut Value> {
        self.iter_results("getRawBlocks").map(|(_, result)| &mut result["value"][0]["header"])
    }

    /// Sets the rules version of the newest `header_count` headers of `getRawBlocks`.
    pub fn set_rules_version(&mut self, header_count: usize, version: u8) {
        for header in self.iter_headers().take(header_count) {
            let mut bytes: Base64 = serde_json::from_value(header.take()).unwrap();
            bytes.0 = [&[version], &bytes.0[1..]].concat().into();
            *header = json!(bytes);
        }
    }

    /// Claims `version` for the whole run. Proofs would contradict it, so this removes them.
    pub fn replace_rules_versions(&mut self, version: u8) {
        self.set_rules_version(usize::MAX, version);
        self.entries
            .retain(|entry| !matches!(entry, Entry::Call { method, .. } if method.ends_with("Proof")));
    }

    /// Replaces the newest result of the method `name` whose parameters satisfy `condition` with `error`.
    pub fn fail_call(&mut self, name: &str, condition: impl Fn(&Value) -> bool, error: Value) {
        let body = self.entries.iter_mut().rev().find_map(|entry| match entry {
            Entry::Call { method, params, reply: Reply::Body(body), .. }
                if method == name && condition(params) && body["result"].is_object() =>
            {
                Some(body)
            }
            _ => None,
        });
        *body.unwrap() = json!({ "error": error });
    }

    pub fn find_lookup(&mut self, status: &str) -> &mut Value {
        self.find_value("lookUpTransaction", |result| result["status"] == status)
    }

    /// Removes the entries of the audit that satisfy `condition`.
    pub fn remove_audit_entries(&mut self, condition: impl Fn(&Entry) -> bool) {
        let audit = self.entries.split_off(self.find_audit_index());
        self.entries.extend(audit.into_iter().filter(|entry| !condition(entry)));
    }

    /// Sets the time of the block at `height` in every notification and `getBlock` response.
    pub fn set_block_time(&mut self, height: u64, time_ms: u64) {
        for entry in &mut self.entries {
            let block = match entry {
                Entry::SocketMessage { message, .. } => message.pointer_mut("/params/update"),
                Entry::Call { reply: Reply::Body(body), .. } => body.pointer_mut("/result/value"),
                _ => None,
            };
            if let Some(block) = block.filter(|block| block["height"] == height) {
                block["timestampMs"] = json!(time_ms);
            }
        }
    }

    /// Passes every amount under `key` through `f64`, in all responses alike.
    pub fn round_amounts(&mut self, key: &str) {
        for entry in &mut self.entries {
            if let Entry::Call { reply: Reply::Body(body), .. } | Entry::SocketMessage { message: body, .. } =
                entry
            {
                round_amounts(body, key);
            }
        }
    }

    pub fn find_audit_index(&self) -> usize {
        self.entries.iter().position(|entry| matches!(entry, Entry::AuditStarted { .. })).unwrap()
    }
}

fn round_amounts(value: &mut Value, key: &str) {
    if let Some(amount) = value[key].as_str().and_then(|text| text.parse::<f64>().ok()) {
        value[key] = json!((amount as u64).to_string());
    }
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| round_amounts(item, key)),
        Value::Object(fields) => fields.values_mut().for_each(|field| round_amounts(field, key)),
        _ => {}
    }
}

pub fn is_finalized_read(params: &Value) -> bool {
    params["commitment"] == "finalized" && params["minContextSlot"].is_null()
}

/// Adds `addend` to a number or to a decimal string.
pub fn add_to_number(value: &mut Value, addend: i64) {
    *value = match value.as_str() {
        Some(text) => json!((text.parse::<i64>().unwrap() + addend).to_string()),
        None => json!(value.as_i64().unwrap() + addend),
    };
}

/// Changes one character of a hexadecimal or base64 string.
pub fn corrupt_text(value: &mut Value) {
    let mut text = value.as_str().unwrap().to_owned();
    let index = 20.min(text.len() - 1);
    text.replace_range(index..=index, if &text[index..=index] == "0" { "1" } else { "0" });
    *value = text.into();
}

pub fn build_refusal(name: &str, code: i32) -> Value {
    json!({ "code": code, "message": "", "data": { "name": name } })
}

pub fn is_nonempty(list: &Value) -> bool {
    list.as_array().is_some_and(|items| !items.is_empty())
}

pub fn has_codes(params: &Value) -> bool {
    is_nonempty(&params["codes"])
}

/// Reports the first executed transaction of an `outcomes` notification in `list` instead.
pub fn move_first_sequence(params: &mut Value, list: &str) {
    let [sequence, id, ..] = ["sequences", "ids", "codes", "entryIndexes"]
        .map(|name| params[name].as_array_mut().unwrap().remove(0));
    params[list] = json!([sequence]);
    params[format!("{list}Ids")] = json!([id]);
}

pub fn list_failed_checks(report: &Report) -> Vec<&'static str> {
    report.checks.iter().filter(|check| check.violation_count > 0).map(|check| check.name).collect()
}
