//! Describes a draft to the people who sign it.

use std::path::Path;

use anyhow::Context;
use mesa_api::encoding::decode_symbol;
use mesa_client::{Client, Draft};
use mesa_types::{AssetId, Envelope, Instruction, Leg, Slot};
use serde_json::json;

use super::catalog::{Catalog, read_verified_accounts};
use super::format::{escape_for_terminal, format_table, format_time};
use crate::output::OutputFormat;

/// Returns the single transfer that equals the payment at `payment_index` of a `transfer_batch`.
pub fn extract_transfer(batch: &Instruction, payment_index: usize) -> Option<Instruction> {
    let Instruction::TransferBatch { from, payments } = batch else { return None };
    let payment = payments.get(payment_index)?;
    Some(Instruction::Transfer { leg: payment.to_leg(*from), reference: payment.reference.clone() })
}

/// Writes `draft` to a new file, and prints its terms.
pub async fn create_draft_file(
    client: &Client,
    catalog: &Catalog,
    draft: &Draft,
    path: &Path,
    output: OutputFormat,
) -> anyhow::Result<()> {
    let write = || mesa_files::create_file(path, &draft.encode_json(), mesa_files::DEFAULT_MODE);
    write().with_context(|| format!("cannot create {}", path.display()))?;
    let (object, text) = describe_terms_with(client, catalog, draft).await?;
    output.print_result(&object, || text)
}

pub async fn print_terms(client: &Client, draft: &Draft, output: OutputFormat) -> anyhow::Result<()> {
    let (object, text) = describe_terms(client, draft).await?;
    output.print_result(&object, || text)
}

/// Returns the terms as JSON and as text.
pub async fn describe_terms(client: &Client, draft: &Draft) -> anyhow::Result<(serde_json::Value, String)> {
    describe_terms_with(client, &Catalog::read_verified(client).await?, draft).await
}

async fn describe_terms_with(
    client: &Client,
    catalog: &Catalog,
    draft: &Draft,
) -> anyhow::Result<(serde_json::Value, String)> {
    let (id, body) = (draft.compute_id(), draft.get_body());
    let slot = client.read_bounded_slot().await?;
    let action = describe_instruction(client, catalog, &body.instruction, slot).await?;
    let legs = list_legs(&body.instruction);
    let accounts =
        read_verified_accounts(client, legs.iter().flat_map(|leg| [leg.from, leg.to]), slot).await?;
    let (mut rows, mut leg_objects) = (Vec::new(), Vec::new());
    for leg in legs {
        let [from, to] = [leg.from, leg.to].map(|account| accounts[&account].wallet);
        let funds = catalog.format_funds(accounts[&leg.from].asset, leg.amount);
        let [from_address, to_address] = [from, to].map(|wallet| catalog.get_address(wallet));
        leg_objects.push(json!({
            "from": from, "to": to, "from_address": from_address, "to_address": to_address, "amount": funds,
        }));
        rows.push([catalog.format_wallet(from), catalog.format_wallet(to), funds]);
    }
    let Envelope { wallet, nonce, expiry, fee, .. } = body.envelope;
    let expiry_slot = expiry.get_last_slot();
    let (reference, fee) =
        (String::from_utf8_lossy(body.instruction.get_reference()), catalog.format_funds(AssetId::FEE, fee));
    let (fee_payer, missing) = (body.get_fee_payer(), draft.list_missing_signers());
    let slot_duration_ms = client.get_genesis().genesis.slot_duration_ms;
    let remaining_seconds = expiry_slot.0.saturating_sub(slot.0).saturating_mul(slot_duration_ms) / 1000;
    let lines = [
        Some(format!("Draft {id}")),
        Some(format!(
            "Wallet {} with nonce {nonce}: {}",
            catalog.format_wallet(wallet),
            escape_for_terminal(&action)
        )),
        (!rows.is_empty()).then(|| format_table([">FROM", ">TO", ">AMOUNT"], rows)),
        (!reference.is_empty()).then(|| format!("Reference: {}", escape_for_terminal(&reference))),
        Some(format!("Wallet {} pays the fee of {fee}", catalog.format_wallet(fee_payer))),
        Some(format!("Expires at slot {expiry_slot}, in about {remaining_seconds} s")),
        Some(format!("Missing signatures: {}", catalog.format_wallets(&missing))),
    ];
    let object = json!({
        "id": id, "action": action, "legs": leg_objects, "reference": reference, "sender": wallet, "nonce": nonce,
        "fee": fee, "fee_payer": fee_payer, "expiry_slot": expiry_slot, "missing_signers": missing,
        "sender_address": catalog.get_address(wallet),
    });
    Ok((object, Vec::from_iter(lines.into_iter().flatten()).join("\n")))
}

/// Returns the amounts that `instruction` pays or reserves between two accounts.
pub fn list_legs(instruction: &Instruction) -> Vec<Leg> {
    match *instruction {
        Instruction::Transfer { leg, .. }
        | Instruction::PlaceHold { leg, .. }
        | Instruction::PlaceTimedHold { leg, .. }
        | Instruction::RequestAcceptance { leg, .. } => vec![leg],
        Instruction::Settle { ref legs, .. } => legs.to_vec(),
        Instruction::TransferBatch { from, ref payments } => {
            payments.iter().map(|payment| payment.to_leg(from)).collect()
        }
        Instruction::AtomicBatch(ref parts) => parts.iter().flat_map(list_legs).collect(),
        Instruction::CaptureHold { from, to, amount, .. }
        | Instruction::CaptureHoldPart { from, to, amount, .. }
        | Instruction::ExtendHold { from, to, added_amount: amount, .. }
        | Instruction::ExtendTimedHold { from, to, added_amount: amount, .. }
        | Instruction::CaptureHoldWithReference { from, to, amount, .. } => vec![Leg { from, to, amount }],
        _ => Vec::new(),
    }
}

/// Describes every field except the legs and the reference.
async fn describe_instruction(
    client: &Client,
    catalog: &Catalog,
    instruction: &Instruction,
    slot: Slot,
) -> anyhow::Result<String> {
    use Instruction::*;
    let read_owner = async |account| {
        anyhow::Ok(
            catalog.format_wallet(read_verified_accounts(client, [account], slot).await?[&account].wallet),
        )
    };
    let get_symbol = |asset| catalog.get_asset(asset).map(|asset| catalog.format_symbol(asset));
    let get_verb = |is_frozen| if is_frozen { "freeze" } else { "unfreeze" };
    Ok(match *instruction {
        Transfer { .. } => "transfer".into(),
        Settle { .. } => "settle".into(),
        PlaceHold { expiry_slot, .. } => format!("place a hold until slot {expiry_slot}"),
        CaptureHold { hold_id, .. } | CaptureHoldWithReference { hold_id, .. } => {
            format!("capture hold {hold_id}")
        }
        TransferBatch { .. } => {
            format!(
                "pay a batch with the references {:?}",
                Vec::from_iter(instruction.iter_references().map(String::from_utf8_lossy))
            )
        }
        CaptureHoldPart { hold_id, .. } => format!("capture part of hold {hold_id}, and keep the rest held"),
        ExtendHold { hold_id, expiry_slot, .. } => {
            format!("add to hold {hold_id}, and keep it at least until slot {expiry_slot}")
        }
        PlaceTimedHold { deadline_ms, .. } => format!("place a hold until {}", format_time(deadline_ms)),
        RequestAcceptance { deadline_ms, .. } => {
            format!("place a hold that awaits acceptance until {}", format_time(deadline_ms))
        }
        ExtendTimedHold { hold_id, deadline_ms, .. } => {
            format!("add to hold {hold_id}, and keep it at least until {}", format_time(deadline_ms))
        }
        SetMarketStatus { market, is_cancel_only } => {
            format!(
                "let market {market} accept {}",
                if is_cancel_only { "only cancellations" } else { "orders" }
            )
        }
        Mint { asset, account, amount } => {
            format!("mint {} to wallet {}", catalog.format_funds(asset, amount), read_owner(account).await?)
        }
        Burn { asset, account, amount } => {
            format!("burn {} of wallet {}", catalog.format_funds(asset, amount), read_owner(account).await?)
        }
        CreateAsset { issuer, decimals, symbol } | CreateFreezableAsset { issuer, decimals, symbol } => {
            let kind = if matches!(instruction, CreateAsset { .. }) { "asset" } else { "freezable asset" };
            let (symbol, issuer) = (decode_symbol(&symbol), catalog.format_wallet(issuer));
            format!("create {kind} {symbol} with {decimals} decimals and issuer {issuer}")
        }
        CreateMarket { base_asset, quote_asset, tick_size, lot_size } => {
            let (lot, tick) =
                (catalog.format_funds(base_asset, lot_size), catalog.format_funds(quote_asset, tick_size));
            format!("create a market with lots of {lot} and ticks of {tick}")
        }
        FreezeWallet { asset, account, is_frozen } => format!(
            "{} the {} account and every such deposit of wallet {}",
            get_verb(is_frozen),
            get_symbol(asset)?,
            read_owner(account).await?
        ),
        FreezeAccount { asset, account, is_frozen } => {
            format!(
                "{} the {} account of wallet {}",
                get_verb(is_frozen),
                get_symbol(asset)?,
                read_owner(account).await?
            )
        }
        FreezeSeat { asset, market, wallet, is_frozen } => {
            let (symbol, wallet) = (get_symbol(asset)?, catalog.format_wallet(wallet));
            format!("{} the {symbol} of wallet {wallet} in market {market}", get_verb(is_frozen))
        }
        SetGuardians { ref guardians, threshold, requires_approval } => {
            format!(
                "set its guardians to {}",
                catalog.format_guardians(guardians, threshold, requires_approval)
            )
        }
        RecoverWallet { wallet, key } => {
            format!("replace the key of wallet {} with {key}", catalog.format_wallet(wallet))
        }
        RotateKey { key } => format!("replace its key with {key}"),
        SetTradeKey { key } => format!("set its trade key to {key}"),
        GrantTradeKey { key } => format!("set its trade key to {key}, with its own nonces"),
        RevokeTradeKey { key } => format!("revoke its trade key {key}"),
        OpenWallet { key } => format!("open a wallet for key {key}"),
        _ => format!("{instruction:?}"),
    })
}
