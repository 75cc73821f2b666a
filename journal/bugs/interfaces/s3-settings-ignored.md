# Roles, web identities and `AWS_REGION` did not work with S3

**Found by** a model-run comparison of the code with the AWS SDK's documentation.

**How it showed.** The SDK loads its STS module for a profile with a role and for a web identity token, and the distribution lacked it. With `archive-endpoint`, requests
were signed for us-east-1 whatever `AWS_REGION` said.

**Fix.** The module is a dependency. With an endpoint, the region comes from `archive-region`, the environment or the profile, and is us-east-1 only without those.
No role was assumed in a test; the test shows that the SDK finds the module.

**Test.** `ObjectStoresTest`.
