//! Proves the assets and markets, whose decimals and sizes scale every amount.

use mesa_api::{AssetInfo, MarketInfo, ReadOptions, Response};
use mesa_types::catalog::{CATALOG_ACCOUNT, CatalogOpening};
use mesa_types::{AssetId, MarketId};

use crate::proof::require_condition;
use crate::{Client, ClientError};

/// The assets and markets of a state that a quorum signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCatalog {
    /// By id.
    pub assets: Vec<AssetInfo>,
    /// By id.
    pub markets: Vec<MarketInfo>,
}

impl VerifiedCatalog {
    fn new(opening: &CatalogOpening) -> Self {
        let assets = (0..).zip(&opening.assets).map(|(id, asset)| AssetInfo::new(AssetId(id), asset));
        let markets =
            (0..).zip(&opening.markets).map(|(id, item)| MarketInfo::new(MarketId(id), &item.market));
        Self { assets: assets.collect(), markets: markets.collect() }
    }
}

impl Client {
    /// Reads the assets and markets, and checks their proof. `getAssets` and `getMarkets` are unverified, so
    /// take decimals and lot sizes from here. A validator that sends an invalid proof is skipped.
    pub async fn get_verified_catalog(
        &self,
        options: ReadOptions,
    ) -> Result<Response<VerifiedCatalog>, ClientError> {
        self.retry_verified_call(|connection| async move {
            let (context, proof, commitment) =
                self.read_account_proof(&connection, CATALOG_ACCOUNT, options).await?;
            let opening =
                proof.catalog.ok_or_else(|| ClientError::InvalidProof("catalog is missing".into()))?.0;
            require_condition(
                opening.verify_assets(&commitment) && opening.verify_markets(&commitment),
                "the assets or markets are not those of the block's state",
            )?;
            Ok(Response { context, value: VerifiedCatalog::new(&opening) })
        })
        .await
    }
}
