//! Proves the assets and markets, whose decimals and sizes scale every amount.

use mesa_api::methods::{GetAccountProof, GetAssets};
use mesa_api::{AssetInfo, MarketInfo, ReadOptions, Response};
use mesa_crypto::Committee;
use mesa_types::catalog::{CATALOG_ACCOUNT, CatalogOpening};
use mesa_types::state::{Asset, StateCommitment};
use mesa_types::{AssetId, MarketId};

use crate::proof::{decode_state_commitment, require_condition};
use crate::{Client, ClientError, Connection, verify_account_proof};

/// A mint or burn between the proof and `getAssets` changes a supply, so that comparison is repeated.
const MAX_COMPARISON_COUNT: usize = 5;

fn encode_asset(asset: &AssetInfo) -> Asset {
    let AssetInfo { issuer, decimals, supply, is_freezable, .. } = *asset;
    let symbol = std::array::from_fn(|index| asset.symbol.as_bytes().get(index).copied().unwrap_or(0));
    Asset { issuer, decimals, is_freezable: is_freezable.into(), padding: [0; 2], supply, symbol }
}

/// The assets and markets of a state that a quorum signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCatalog {
    /// By id.
    pub assets: Vec<AssetInfo>,
    /// By id. `None` if every validator that answered runs release 0.3.0 or earlier, which cannot prove them.
    pub markets: Option<Vec<MarketInfo>>,
}

impl VerifiedCatalog {
    fn new(opening: &CatalogOpening, has_markets: bool) -> Self {
        let assets = (0..).zip(&opening.assets).map(|(id, asset)| AssetInfo::new(AssetId(id), asset));
        let markets =
            (0..).zip(&opening.markets).map(|(id, item)| MarketInfo::new(MarketId(id), &item.market));
        Self { assets: assets.collect(), markets: has_markets.then(|| markets.collect()) }
    }
}

impl Client {
    /// Reads the assets and markets, and checks their proof. `getAssets` and `getMarkets` are one validator's word, so
    /// take decimals and lot sizes from here. A validator that sends an invalid proof is skipped.
    pub async fn get_verified_catalog(
        &self,
        options: ReadOptions,
    ) -> Result<Response<VerifiedCatalog>, ClientError> {
        let read_catalog = |connection| async move { self.read_proven_catalog(&connection, options).await };
        let response = self.retry_call(read_catalog).await?;
        if response.value.markets.is_some() || self.get_endpoints().get_count() == 1 {
            return Ok(response);
        }
        let read_whole_catalog = |connection| async move {
            let response = read_catalog(connection).await?;
            require_condition(response.value.markets.is_some(), "catalog is missing").map(|()| response)
        };
        Ok(self.race_calls(read_whole_catalog).await.map_or(response, |(_, response)| response))
    }

    async fn read_proven_catalog(
        &self,
        connection: &Connection,
        options: ReadOptions,
    ) -> Result<Response<VerifiedCatalog>, ClientError> {
        for _ in 0..MAX_COMPARISON_COUNT {
            let proof = connection.read(&GetAccountProof { account: CATALOG_ACCOUNT }, options).await?.value;
            let verify =
                |committee: &Committee| verify_account_proof(committee, CATALOG_ACCOUNT, &proof, options);
            let context = self.get_known_sets().verify_proof(connection, &proof.block, verify).await?.context;
            let commitment =
                decode_state_commitment(&proof.state.0).expect("verify_account_proof decoded it");
            if let Some(catalog) = &proof.catalog {
                require_condition(
                    catalog.0.verify_assets(&commitment) && catalog.0.verify_markets(&commitment),
                    "the assets or markets are not those of the block's state",
                )?;
                return Ok(Response { context, value: VerifiedCatalog::new(&catalog.0, true) });
            }
            let assets_options = ReadOptions::CONFIRMED.with_min_slot(context.slot);
            if let Some(opening) = self.rebuild_assets(connection, &commitment, assets_options).await? {
                return Ok(Response { context, value: VerifiedCatalog::new(&opening, false) });
            }
        }
        Err(ClientError::InvalidProof(
            "the validator's assets are not those of the block's state; release 0.3.0 cannot prove them while a \
             validator change has approvals or an issuer mints often, so use a validator of a later release"
                .into(),
        ))
    }

    /// Returns the assets of `getAssets` if `commitment` has them. Release 0.3.0 sends no opening.
    async fn rebuild_assets(
        &self,
        connection: &Connection,
        commitment: &StateCommitment,
        options: ReadOptions,
    ) -> Result<Option<CatalogOpening>, ClientError> {
        let assets = connection.read(&GetAssets {}, options).await?.value.iter().map(encode_asset).collect();
        let mut opening = CatalogOpening { assets, ..CatalogOpening::default() };
        if !opening.verify_assets(commitment) {
            // Until the next approval, the governance record is that of the latest set's proof.
            connection.fetch_set_proofs(self.get_set_history()).await?;
            let proof = self.get_set_history().list_proofs(1).pop();
            opening.governance = proof.map(|proof| (proof.opening.approvals_hash, proof.set.compute_hash()));
        }
        Ok(opening.verify_assets(commitment).then_some(opening))
    }
}
