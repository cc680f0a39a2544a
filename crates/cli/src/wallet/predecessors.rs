//! Continues lookups and lists of transactions on the chains that disaster recoveries have ended.

use mesa_api::methods::{FindTransactions, GetTransaction};
use mesa_api::{Method, Page, ReadMethod, ReadOptions, TransactionRecord};
use mesa_client::{Client, ClientError};
use mesa_types::{ChainId, Genesis, TransactionId};

/// Returns the number of chains before `chain_id`, if that is an ancestor of the chain of `genesis`.
pub fn find_generation(genesis: &Genesis, chain_id: ChainId) -> Option<usize> {
    genesis.list_inherited_wallets().iter().position(|ancestor| ancestor.chain_prefix == chain_id.into())
}

/// Finds transaction `id` on the chains before that of `client`, and returns it with a client of its chain.
pub async fn find_earlier_record(
    client: &Client,
    id: TransactionId,
) -> Result<Option<(Client, TransactionRecord)>, ClientError> {
    let mut client = client.clone();
    while let Some(archive) = client.connect_predecessor().await? {
        match archive
            .read(&GetTransaction { id }, ReadOptions::FINALIZED)
            .await
            .map(|response| response.value)
        {
            Ok(Some(record)) => return Ok(Some((archive, record))),
            Err(error) if !archive.is_before_genesis(&error) => return Err(error),
            _ => client = archive,
        }
    }
    Ok(None)
}

/// Returns `is_restricted` for the union of two searches. `None` stands for a node of 0.4.0, which does not state it.
pub fn merge_restrictions(first: Option<bool>, second: Option<bool>) -> Option<bool> {
    match (first, second) {
        (Some(true), _) | (_, Some(true)) => Some(true),
        _ => first.and(second),
    }
}

/// Reads one page. The error with which a successor ends a search becomes an empty last page.
async fn read_chain_page<M: ReadMethod<Output = Page<TransactionRecord>>>(
    client: &Client,
    method: &M,
    options: ReadOptions,
) -> Result<Page<TransactionRecord>, ClientError> {
    match client.read(method, options).await {
        Err(error) if client.is_before_genesis(&error) => Ok(Page {
            previous_chain_id: client.get_genesis().genesis.get_predecessor_tip().map(|tip| tip.chain_id),
            is_restricted: if let ClientError::Rpc(error) = error { error.data.is_restricted } else { None },
            ..Page::new(Vec::new(), None)
        }),
        response => Ok(response?.value),
    }
}

/// Reads up to `limit` records, newest first, and continues on the earlier chains if `--old-archive` is given. The
/// cursor of an earlier chain has the prefix `CHAIN_ID/`. `previous_chain_id` is the first chain that was not reached.
/// `build_method` takes a cursor and a limit.
pub async fn read_page_across_chains<M: ReadMethod<Output = Page<TransactionRecord>>>(
    client: &Client,
    mut options: ReadOptions,
    mut cursor: Option<String>,
    limit: u32,
    build_method: impl Fn(Option<String>, u32) -> M,
) -> Result<Page<TransactionRecord>, ClientError> {
    let (own_client, mut filtered_ancestors) = (client, Vec::new());
    let (own_id, mut client, mut items) = (client.get_genesis().chain_id, client.clone(), Vec::new());
    let (mut is_restricted, mut is_own_chain_restricted) = (Some(false), Some(false));
    if let Some((prefix, rest)) = cursor.clone().as_deref().and_then(|text| text.split_once('/'))
        && let Ok(chain_id) = prefix.parse::<ChainId>()
    {
        if M::NAME == FindTransactions::NAME {
            let first_page = read_chain_page(&client, &build_method(None, 1), options).await;
            is_own_chain_restricted = first_page.ok().and_then(|page| page.is_restricted);
        }
        (client, options) = (client.connect_ancestor(chain_id).await?, ReadOptions::FINALIZED);
        cursor = (!rest.is_empty()).then(|| rest.to_owned());
    }
    loop {
        let (info, method) = (client.get_genesis(), build_method(cursor, limit - items.len() as u32));
        let Page {
            items: new_items, next_cursor, previous_chain_id, is_restricted: is_page_restricted, ..
        } = read_chain_page(&client, &method, options).await?;
        is_restricted = merge_restrictions(is_restricted, is_page_restricted);
        if info.chain_id == own_id {
            is_own_chain_restricted = is_restricted;
        } else if M::NAME == FindTransactions::NAME && is_page_restricted != Some(false) {
            let has_fewer_rights = (is_own_chain_restricted, is_page_restricted) == (Some(false), Some(true));
            filtered_ancestors.push((client.clone(), has_fewer_rights));
        }
        let is_full = items.len() + new_items.len() >= limit as usize;
        let has_progress = !new_items.is_empty();
        items.extend(new_items);
        let next_cursor = match (next_cursor, previous_chain_id.filter(|_| client.has_old_archives())) {
            (Some(next_cursor), _) if !is_full && has_progress && client.has_old_archives() => {
                cursor = Some(next_cursor);
                continue;
            }
            (Some(next_cursor), _) if info.chain_id != own_id => {
                Some(format!("{}/{next_cursor}", info.chain_id))
            }
            (None, Some(chain_id)) if is_full => Some(format!("{chain_id}/")),
            (None, Some(chain_id)) => {
                (client, options, cursor) =
                    (client.connect_ancestor(chain_id).await?, ReadOptions::FINALIZED, None);
                continue;
            }
            (next_cursor, _) => next_cursor,
        };
        match check_search_coverage(own_client, &filtered_ancestors).await {
            Err(error) if !items.is_empty() => eprintln!("warning: the list may be incomplete: {error}"),
            result => result?,
        }
        return Ok(Page { previous_chain_id, is_restricted, ..Page::new(items, next_cursor) });
    }
}

/// Fails if a private archive of one of `ancestors` has omitted records of a kind that the chain of `client` shows.
/// Each comes with whether only its page was restricted.
async fn check_search_coverage(client: &Client, ancestors: &[(Client, bool)]) -> Result<(), ClientError> {
    for (ancestor, has_fewer_rights) in ancestors {
        if let Some(wallet) = client.find_hidden_wallet(ancestor).await? {
            return Err(ClientError::InvalidInput(format!(
                "the ended chain {} may have the transaction, but was not searched, because wallet {wallet} had \
                 another key there; pass that key, a guardian's or a participant's as --access-key",
                ancestor.get_genesis().chain_id
            )));
        }
        if *has_fewer_rights {
            return Err(ClientError::InvalidInput(format!(
                "the ended chain {} may have the transaction, but was not searched for other wallets than those of \
                 --access-key; pass a key that is in its archive's participant_keys",
                ancestor.get_genesis().chain_id
            )));
        }
    }
    Ok(())
}

/// Returns the line that tells how to read the records after `page`, if there may be any.
pub fn describe_continuation(page: &Page<TransactionRecord>) -> Option<String> {
    let continuation = page.next_cursor.as_ref().map(|cursor| format!("Continue with --cursor {cursor}"));
    continuation.or(page.previous_chain_id.map(|chain_id| {
        format!("The transactions before the recovery are not listed; pass --old-archive with an archive of chain {chain_id}")
    }))
}
